# The list's count of misfits trailed the rows

Known from reading, and then shown by its script.

**How it showed.** A branch had over 100 own unique values on a shard. A row of production's that shared one showed on the branch, and the list of branches gave the count from before. So did a status whose search took over a second.

**Cause.** A shard's report gave the result of the last background search, whether or not the rows had changed since.

**Fix.** A report searches the changed tables, up to 20,000 values for all branches, and says of each branch whether any search is still due. The list gives no count for such a branch. A status asks again with longer searches, and says `counting` if one is too slow even for that.

**Test.** `OwnUniqueValuesTest.aReportHasThePresentCountOrSaysThatItTrails`.

**Along the way.** A status cannot wait for every search: clients give up on a request after 3 s and send it again.

**Left.** The warning on queries and the metric still go by the last search.
