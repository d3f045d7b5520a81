# `config replace` gave two machines one generation

Found in the project's own records.

**How it showed.** By reading. Run twice on the same old cluster file, it certified two machines as generation 2, and neither shut the other out. `config credentials` on the old
file also overwrote the newer certificate with one of generation 1.

**Cause.** The generation was counted only in the file.

**Fix.** The next generation is later than the certificate last issued too. `config credentials` refuses a file that is older than a certificate.

**Test.** `PlacementTest.anOlderClusterFileIssuesNoGenerationASecondTime`.

**Left open.** Two copies of the authority's folder know nothing of each other.
