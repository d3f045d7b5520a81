# A short INSERT into a wide table killed the gateway

**Found by:** Independent model-run testing of 9256e403.

**How it showed.** 100,000 rows of `VALUES` that gave only the key of a table of 800 columns.

**Cause.** The plan copied every column's default for each row, and only the statement's tokens were counted.

**Fix.** A row keeps only the values that it gives, and shares the defaults.

**Test.** The script.
