# The console said things that were not so

**Found by** an independent, model-run trial of 0.5.0's console in Chromium. No data was lost. `ConsoleReportsTest` covers each row, and all its tests fail without the fixes.

| what it showed | cause | fix |
| --- | --- | --- |
| A branch that was building an index looked idle, while its queries waited | The pages never read `building`, and the list's answer lacked it | Both show it |
| "1 row of production would block it", on a cancelled merge whose row was fixed | An ended merge keeps its shards' last count | Only an open merge warns |
| "The catalog node does not answer", beside a revert that had ended well | Following an operation gave up after 15 s, as a command does, and kept that as the revert's failure | Following never gives up |
| A blocked revert's error, after `merge finish` | A failure stayed until it was dismissed | It goes when its merge is reverted or finished |
| "0 of 0" rows scanned for a foreign key | Only builds counted rows, and such a merge may build nothing | The search for orphans counts too. The command line and the API had the same fault |
| Thirty branches with no order, filter or mark | | One's own come first. There is a filter, and marks for edits, builds and lag |
| An approver learned only after *Confirm* that fills need another role | | The question says so, and disables the fields |
| The last user's error on the sign-in form | Signing out kept it | It is cleared |
| On a phone, *Audit* off the screen, and SQL nine characters wide | | The links wrap, and tables scroll |
| A shell command beside its own button; a finished merge like any other; "out of date" above nothing | | Reworded, or marked |

Two more changes have no test of their own: times over a minute are shown in minutes, and the error of a command that met an outage turns into a reminder once every node is back.
The trial also said that a blocked revert's reason names no column. For a dropped `NOT NULL` column it does, and no other case was found.
