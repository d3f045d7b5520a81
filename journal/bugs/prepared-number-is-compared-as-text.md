# A prepared number was compared as text

**Found by** independent model-run testing of 3419548c.

**How it showed.** After a merge of numbers to `text`, a prepared `price = $1` with `1.5` missed the row that held `1.50`, and `DELETE ... WHERE qty < $1` with `9` deleted 10 and 100.

**Cause.** The parameter was converted whenever its own text was sure, whatever the statement did with it.

**Fix.** `Parameters` notes how each is used. One that has become text may be stored, and tested for equality if equal values of its old type have equal texts. Any other use gives `0A000`, also that of an enum under `<`. PostgreSQL refuses all, with `42883`.

**Test.** `PreparedAcrossMergesTest.aParameterThatComparesInAnotherWayAsTextIsRefused`.

**Left as it is.** A statement that is prepared anew compares texts, as in PostgreSQL.
