# Four readers of the merges ended the catalog

**Found by:** Independent model-run testing of b66318f8.

**How it showed.** With 16 MB of SQL in old merges, four `GET /merges` at once ran a catalog of 256MB out of heap. The console asks for that each second.

**Cause.** Each reader's answer was built whole, as a text and again as bytes. An earlier fix had made readers of the audit log take turns, and had left out every other answer that grows: merges, schemas, diffs and misfits.

**Fix.** Each answer is measured before it is made, and made once, as bytes. For one over 256 KB, the replica that has the HTTP connection first sets that many bytes aside, out of a twelfth of its heap, and keeps them until it has sent it. That replaces the audit log's turn.
The leader cannot do the counting, since it does not see when another replica has finished sending. One turn for all large answers would have let a slow reader of a small schema hold everyone up.

**Left out.** A command's answer takes no room, since the command has had its effect by then. The cluster's status takes none, since it must come when things are bad.

**Tests.** `SchemaLimitsTest.aLargeAnswerIsMadeOnlyOnceThereIsRoomForIt` and `HttpApiTest`, which are of the new mechanism, and the script, which failed before.
