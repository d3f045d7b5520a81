# `url` named a gateway that had been replaced

Found by independent model-run testing of 03e44ccd.

**How it showed.** After `config replace` of a gateway, `url` gave the old host until the catalog's leader was restarted.

**Cause.** The address came from the catalog's cluster file, and the health from the new machine.

**Fix.** The catalog asks the gateway for its address, and remembers the answer. It falls back on its file only for a gateway that has never answered it.

**Test.** `RestoreTest.aUrlNamesTheAddressThatTheGatewayGives`.
