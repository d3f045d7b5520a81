# An open delete was lost at its branch's own merge

**Found by** independent model-run testing of 3419548c.

**How it showed.** A branch had a key of its own, and an open transaction had deleted a row whose key production then changed. After the branch's merge the commit was acknowledged, and the row stayed.

**Cause.** As at [another's new key](open-delete-is-lost-at-anothers-new-key.md): the open write still named its row by production's old key.

**Fix.** The same: the transaction gets `40001` when the way in which its rows are named has changed.

**Test.** The script, which `./check` runs.
