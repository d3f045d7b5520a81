# An identity that was added again repeated its values

Found by independent model-run testing of 1149c4f4. It started at 1000 both times. No release had this.

**Cause.** [An earlier fix](serial-made-an-identity-repeats-or-runs-out.md) read every added identity's counter as a serial's, though this one had counted from 1000.

**Fix.** That reading is chosen only if production's column has it already.

**Tests.** `DefinitionsTest.anIdentityThatIsAddedAgainGoesOnCounting`.
