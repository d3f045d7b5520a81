# The history's ids did not follow the order of the migrations

Found by independent model-run testing of 03e44ccd.

**How it showed.** Two people recorded through two gateways. The ids were 1, 33 and 2, and TypeORM undid the second migration in place of the third.

**Cause.** Each gateway hands out serial values from a block of its own.

**Fix.** The inserts follow a `setval` to the highest id, which makes the gateway take a new block above every earlier one. Ids therefore jump by 32 or more with each
recording. The first idea was the highest id plus one. That reuses the id of a row that was rolled back, which the branch that deleted it still hides, so recording that branch
again would have deleted the new row.

**Test.** `MigrationToolsTest.aMigrationIsNumberedAboveAllThatAreListed`, and the script with two gateways.

**Left.** A tool that is run on production itself gets its gateway's next value, which may be lower. Ids that are out of order already stay so.
