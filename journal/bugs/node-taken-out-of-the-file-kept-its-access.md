# A node that was taken out of the cluster file kept its access

Found in the project's own records.

**How it showed.** A retired gateway's certificate went on working for its ten years.

**Cause.** A node accepts callers that its file does not name, so that a gateway can be added without a restart of the others. It could not tell a new one from a retired one.

**Fix.** Each node's folder remembers the ids that its cluster files have ever named. One that the present file lacks is refused, until a file names it again. This is not passed
on to peers, because one node on an old file would then shut a new gateway out everywhere.

**Test.** `PlacementTest.aGatewayThatIsTakenOutOfTheFileIsRefusedUntilItIsPutBack`.

**Later.** A node learned it only when it restarted, and one with an empty disk did not know it, which needed [another fix](retired-node-keeps-its-access.md).
