# A prepared parameter was rounded, or lost its zone, after a revert

**Found by** independent model-run testing of 03e44ccd.

**How it showed.** A statement was prepared while `amount` was `numeric`, and the merge that had widened it was reverted. `DELETE ... WHERE amount = $1` with 19.6 then deleted the row of 20. A `timestamptz` parameter lost its time or its zone in the same way.

**Cause.** A new plan inferred the parameters' types afresh. The text was then read as the new type, and a binary value went through an explicit cast, which rounds.

**Fix.** If the client was told a parameter's type, or sends it in binary, and the present schema would infer another, the statement is planned with the old type declared (`Portal.typedStatement`). That is what PostgreSQL does. Two cases go further than PostgreSQL, because they worked before. A text that is no value of the old type, such as 5000000000 for a column that was widened since, is read as the new type. And if the statement cannot be planned with the old types, as when an integer column has become text, each value is converted exactly, or the client gets the error that makes drivers prepare again.
A client that was told no type and sends text gets what a fresh statement would.

**Test.** `PreparedAcrossMergesTest.parametersKeepTheTypesThatWereDescribed`.

**What else was tried.** The first idea was to keep the shared plan and only convert each value exactly. That is not enough: in `amount / $1` the value 8 converts exactly, and turns a numeric division into one of integers. The test has that case.
