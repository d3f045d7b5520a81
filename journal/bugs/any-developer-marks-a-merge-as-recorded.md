# Any developer could mark another's merge as recorded

Found by independent model-run testing of 70dcf0bd, through the HTTP API. The marks also steer the guards against recording a rolled-back migration.

**Cause.** The endpoint asked only for the role `developer`, though `record-migrations` writes production.

**Fix.** It also asks for `application`. Whoever has both can write production's history in any case.

**Tests.** `RevertWindowTest.whoeverAppliedAMergeMayRevertItWithoutItsBranch`.
