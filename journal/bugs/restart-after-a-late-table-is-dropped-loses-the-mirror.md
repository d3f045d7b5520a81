# A restart after a late table was dropped lost the whole mirror

Found by independent model-run testing of 70dcf0bd. A merge dropped a table that the first copy had yet to bring, and production's node restarted. Tables that had long answered gave `57P03`.

**Cause.** No later checkpoint had that table, so the copy was given up, and a replica knew only one kind of loss: that of all rows.

**Fix.** `LostRows` names the tables that had not arrived. The others are still fed, read and written until the next copy is adopted, and afterwards in the branches that stay held. A statement on a lost table waits as it did before the loss.
The lead stays with a replica that has some tables. It needs version 6: 0.4.0 would go on without feeding them.

**Not chosen.** Lending a dropped table from what production keeps for a revert would cover only this trigger, and not a conversion or a lost log.

**What stays.** The whole mirror is copied again, and DDL on a branch waits for that. A branch that needs a rebase never gets its old rows of a lost table. If its leader is lost too, it has none of any table until the rebase.

**Tests.** `ArrivingTablesSimulationTest.tablesThatHaveArrivedOutlastACopyThatIsGivenUp`, and the script of this name. The test of statements that wait through a whole loss ran at version 5 until [that went](../the-real-upgrade.md).
