# A prepared parameter for two columns failed after one was widened

**Found by:** Independent model-run testing of b42ca4f9.

**How it showed.** `INSERT INTO bills VALUES ($1, $2, $2)` gave `42P08` at every use once a merge had made one of those columns `bigint`.

**Cause.** A statement is planned with inferred types first, and the described ones are tried only if that plan has others.

**Fix.** At that error, a statement whose types were settled declares that one parameter's type from then on, if it is an integer or a text. Any other still gives `42P08`, since a time would be read in the connection's zone. Such an integer is stored in a column of text as PostgreSQL stores it, so `007` becomes `7`.

The first version declared all parameters, and so skipped their checks. Independent model-run testing of a89127c9 made it [update the wrong row](../../regressions/clients/kept-parameter-types-skip-the-checks-of-other-parameters.py) after a conversion in another zone.

**Test.** `PreparedAcrossMergesTest.aParameterForTwoColumnsKeepsItsTypeWhenOneIsWidened`, and the script.
