# A prepared result was not converted back

**Found by:** Independent model-run testing of 70dcf0bd.

**How it showed.** After `jsonb` to `json` it failed with 42883, and after `text` to `inet` it gave `10.0.0.1/32`.

**Cause.** Exactness was tested with an equality that `json` lacks, and the cast of `inet` to text adds a mask.

**Fix.** Such types are compared by their text, and an address is printed as its type prints it.

A text that became `bytea` still comes back in hex.

**Test.** `PreparedAcrossMergesTest.jsonAndInetAreConvertedBack`.
