# An open COPY drew from an identity that a merge had replaced

**Found by:** The project's own records.

**How it showed.** A merge dropped an identity and added it with `START 1000000`, and rows were then loaded with their own ids. An open `COPY` gave all its next 3,000 rows ids below that start, and repeated 1,999.

**Cause.** [The fix for sequences](copy-draws-from-before-a-restart.md) left out identities, which have no `RESTART`.

**Fix.** A `COPY` that counts any column reads each batch's rows, then the newest schema, and draws by the identity's new start and step. A value that its older type cannot hold gives `40001`, and the `COPY` can be run again. At first that was `22003`, which independent model-run testing of a89127c9 reported. Any other new default does not reach it: its rows count as written before the merge.

**Cost.** Such a `COPY` has smaller batches, and reads the schema for each.

**Test.** `SessionsAcrossSwapsTest.aCopyGoesOnAtTheStartOfAnIdentityThatIsAddedAgain`, and the script.
