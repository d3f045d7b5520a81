# A gateway that ran on through a restore made the catalog look older than production

Found by independent model-run testing of the fixes for restored folders.

Its first write logged the id of a cut that the restore had lost, and the catalog then refused every change for good. The cause, the fix and the tests are those of [the write by a lost schema](running-gateway-writes-by-a-lost-schema.md).
