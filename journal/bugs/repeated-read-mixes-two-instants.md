# A read that was sent again mixed two instants

**Found by** independent model-run testing of 3419548c.

**How it showed.** After a pause of its gateway, a `UNION ALL` on one shard gave 4,010 of 4,000 rows.

**Cause.** Each copy of the first read chose a stamp of its own. The second got the first's cursor, but answered with its own stamp, at which the other reads were then made.

**Fix.** A cursor keeps the stamps of the copy that started it, and every copy answers with those.

**Sibling, from reading.** A late copy could start another scan after the first had expired, and the reader's next page came from that one. Each scan now has a number, which `Fetch` must name. That adds a field to two messages of protocol 4.

**Test.** `ReadPointTest.aQueryThatIsSentAgainNamesTheStampOfItsRows`, and `CursorsTest.aReaderDoesNotGoOnWithTheScanOfALateCopyOfItsQuery`.
