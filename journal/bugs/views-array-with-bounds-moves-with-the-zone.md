# A view's array of times was read in the reader's zone

**Found by:** Model-run testing against PostgreSQL 15.

**How it showed.** A view with `t = ANY ('[1:1]={2020-01-01 09:00}')` gave another row under another `TimeZone`.

**Cause.** Only a string that began with a brace was tried as an array, so one with bounds stayed text.

**Fix.** Bounds are recognised. An enum's array is kept as `ARRAY[...]`, which has none, so one that does not start at 1 is refused.

**Test.** `ViewsTest`.
