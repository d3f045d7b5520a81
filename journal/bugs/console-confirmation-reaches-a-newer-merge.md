# A question left open in the console acted on a newer merge

Found by reading the console's code, and then shown in Chromium while production took writes.

**How it showed.** *Finish* or *Revert* was asked for one merge, the branch was merged again, and *Confirm* then finished or reverted the newer one. *Apply* was not refused either
when a later push, approved meanwhile, had added a `DROP COLUMN`. The questions showed neither the SQL nor that a merge ends another's chance to revert. By the code, they also stayed open on
another page, and the one for *Swap* did not name its branch.

**Cause.** Each command named only the branch, and the page went on changing behind the question.

**Fix.** Apply, swap, pause, resume, cancel, revert and finish send the id of the merge that was shown. The question holds that merge's SQL, and for apply and swap its warnings.
It closes with its page and at a sign-out.

**Test.** The three tests of `ConsoleTest` whose names start with `aQuestion`. Pause, resume and the sign-out have no test of this.

**Left.** The console offers *Revert* and *Finish* only for a branch's latest merge. An earlier one needs the command line's `--id`.
