# A task that ended the catalog would have ended every leader

**Found by:** The project's own records. It was reasoned from [one that did](one-ddl-statement-kills-the-catalog-for-good.md).

**Cause.** A task is logged before it is planned, and each new leader starts it again.

**Fix.** A leader that inherits unplanned DDL, a rebase or a revert first logs that it starts it. After five starts the task fails with `53000`. No shard has heard of it by then. The first start logs nothing, so DDL takes no longer.

**Test.** `SchemaLimitsTest.ddlOverWhichEveryLeaderStopsIsGivenUp`.

**Along the way.** Such a task also fails if it only waits for its turn through five changes of leader. A merge is not counted, since it may wait for hours, and its request has already computed its diff.
