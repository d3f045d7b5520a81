# A long translation made a commit's outcome unknown

**Found by** a run of all scripts on an overloaded machine, where `second-swap-fails-a-transaction-that-fits` got `40003`.

**How it showed.** We first took it for the load. But with 5 million rows in place of 200,000 it showed on idle cores too: after 20 s, with no fault, the `COMMIT` got `40003`.

**Cause.** A large transaction is translated when it is next used. A statement tells the gateway every second that it still runs, but a vote cannot, so the gateway took the busy shard for a silent one.

**Fix.** The gateway first asks each shard with staged writes to translate them, until it says that it has. Only then does it ask for votes. That commit then took 120 s, and succeeded.

**Later.** A swap that landed between the two steps still started a translation inside the vote. Now a shard that says that it has translated arms for no swap until that transaction ends, and first calls off an attempt that is under way: `noSwapComesBetweenALargeTransactionsTranslationAndItsVote`. A new leader between the two steps does not know of it.

**Cost.** One more round trip for a large commit.

**Test.** `LongWorkAcrossSwapsTest.aLargeTransactionIsTranslatedBeforeItsVoteIsAskedFor`, which fails without the fix. No independent tester has tried the fix.
