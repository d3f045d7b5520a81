# A replaced machine was let in again, and acknowledged rows were lost

Found by independent model-run testing of 03e44ccd.

**How it showed.** A replica started with an empty disk and the old cluster file while the new machine was down. It took the old machine for its second peer,
passed the restart gate, and 100 of 200 rows were lost.

**Cause.** A node knew of a replacement only from its cluster file and its own disk.

**Fix.** Each connection opens with the replacements that its caller knows among the replicas of its own cluster. The gate needs an answer from the other peer,
and asks all again after a peer's first answer, so the old machine is refused before it can count. A node of another cluster is not believed, or a branch node
could shut out one of production's.

**Test.** `TcpTransportTest.aReplicaThatForgotAReplacementLearnsItFromItsPeerButNotFromAStranger`.
