# `config replace` gave two machines one generation

Found in the project's own records.

**How it showed.** By reading. Run twice on the same old cluster file, it certified two machines as generation 2, and neither shut the other out. `config credentials` on the old
file also overwrote the newer certificate with one of generation 1.

**Cause.** The generation was counted only in the file.

**Fix.** The next generation is later than the certificate last issued too. `config credentials` refuses a file that is older than a certificate.

**Test.** `PlacementTest.anOlderClusterFileIssuesNoGenerationASecondTime`.

## From two copies of the folder

**How it showed.** With three replicas, each copy replaced the same node. The first new machine went on leading, and the second waited for good to hear from its peers, which still called the first.

**Fix.** A generation is at least the number of seconds since 2026 began, so the later replacement wins. If the later one's clock is behind, the cluster refuses that machine, and says so. Two in the same second still tie.

**Passed over.** Asking the cluster misses a machine that has not started yet. Refusing a second address for one generation lets each peer choose another machine, and refuses a node whose address was edited.

**Cost.** Generations are long numbers, and no longer count machines.

**Tests.** `PlacementTest.theLaterOfTwoFoldersReplacementsHasTheLaterGeneration`, and `regressions/replicas/config-replace-gave-two-machines-one-generation.py`.
