# A prepared parameter for two columns failed after one was widened

**Found by:** Independent model-run testing of b42ca4f9.

**How it showed.** `INSERT INTO bills VALUES ($1, $2, $2)` gave `42P08` at every use once a merge had made one of those columns `bigint`.

**Cause.** A statement is planned with inferred types first, and the described ones are tried only if that plan has others.

**Fix.** At that error, a statement whose types were settled declares them from then on, as PostgreSQL does.

**Test.** `PreparedAcrossMergesTest.aParameterForTwoColumnsKeepsItsTypeWhenOneIsWidened`, and the script.
