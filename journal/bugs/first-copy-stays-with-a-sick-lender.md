# A first copy stayed with a sick lender

From the project's own records: [at full size](../full-size-with-workers.md) a copy waited 157 s for one machine. That run's logs are gone, so this is a cause that gives the same picture.

**How it showed.** All of production's nodes sent at 2 MB/s when the copy began, and all but the lender were then quick. 0.4.0 made one trial, and had not copied 244 MB a minute later.

**Cause.** A trial was repeated only when the speed had halved. A rival that was busy or away at the first one was never asked again.

**Fix.** `TrialSchedule` repeats it after 10 s, and at doubling intervals up to ten minutes, while over a minute of copying is left. The same copy changed its lender after 16 s.

Two faults would have grown with more trials, and are mended with it:

- What a lost trial had copied stayed on the disk until the copy ended, and so did the pieces of a later checkpoint that was left. Both are deleted at once. Two tests in `ArrivingTablesSimulationTest` hold that, and each fails without its deletion.
- Each trial counted in full towards the 512 MB after which a worker takes the copy over. Only copied folders count now, as was [tried before](../two-slow-first-branches.md#a-small-seed-can-reach-the-worker).

**Along the way.** The script first passed on 0.4.0: its line was uneven, so the speed halved by chance.

**Cost.** Each trial costs a production follower a flush and 1.5 s of reading: 11 in a copy of an hour. A seed still has one lender at a time, and never tries production's leader.

**Since 0.6.0** there is no trial. A [second lender](../two-lenders.md) sends beside the first for as long as the copy lasts.

**Tests.** `TwoLendersSimulationTest`, `StreamedFilesTest.onlyFoldersThatWereCopiedCountTowardsStreaming`, and the script of this name, with three replicas.
