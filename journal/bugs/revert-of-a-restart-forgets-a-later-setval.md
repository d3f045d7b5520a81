# A revert of a `RESTART` forgot a later `setval`

Found by independent model-run testing of 85347c78; 0.4.0 has it too. A merge restarted a sequence at 5000. Production loaded ids up to 3000 and ran `setval`. After the revert `nextval` gave 1.

**Cause.** A `setval` at or below the counter's floor stored nothing. That floor is only in the schema, and the revert lowered it.

**Fix.** On production every `setval` is stored, and told to the gateways. The revert still takes the `RESTART` itself back, which the manual now says.

**Cost.** A `setval` to an unused sequence's start, as in a dump, takes as long as any other.

**Tests.** `DefinitionsTest.aSetvalBelowAMergedStartOutlastsItsRevert`, and the script.
