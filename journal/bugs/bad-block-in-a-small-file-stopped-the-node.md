# A bad block in the ballot, the label or the addresses stopped a node for good

Found in the project's own records.

**How it showed.** By reading, and then in the tests below. A read error in `ballot`, or damage in `label` or `addresses`, ended every start. `addresses` had no checksum, so a
flipped bit could also raise a peer's generation, and shut that peer out.

**Fix.** An unreadable slot of the ballot counts as a damaged one, and the file is made anew. The restart gate already allows for an old ballot. The term is raised to that of the
log's last entry, which a group of one has no peer to learn from. The label has a copy, and either vouches for the folder. `addresses` has a checksum, and is done without if it
is damaged, since peers tell of replacements again.

The label's format went from 1 to 2, which 0.1.0 and 0.2.0 refuse. They would otherwise have opened a later folder, and met entries that they cannot read.

**Test.** `DamagedStateSimulationTest.anUnreadableBallotStopsNoReplica`, and in `PlacementTest`, `noFlippedBitInALabelOrTheAddressesStopsOrMisleadsTheNode` and
`aFolderOfAnEarlierReleaseIsClosedToItOnceOpened`.
