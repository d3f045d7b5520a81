# Current asyncpg failed at any array or enum

**Found by:** Independent model-run testing of 85347c78.

**How it showed.** With asyncpg 0.31, `WHERE id = ANY($1)` gave `0A000` for the setting `jit`. A catalog's letter could not be passed back as it was read, and SQLAlchemy 2.1's reflection failed with `42883`.

**Cause.** Since 0.29 the driver turns `jit` off before it looks up a type, and the earlier fix was tried only with 0.27. A parameter beside a `"char"` was inferred as text. A second cast to `regclass` turned the number back into a name.

**Fix.** `jit` is a setting that is always off. Such a parameter is a `"char"`, whose empty value is one zero byte in binary. A repeated cast counts once.

**Test.** `PreparedAcrossMergesTest.whatAsyncpgSendsForItsLookupsWorks`, and the script.
