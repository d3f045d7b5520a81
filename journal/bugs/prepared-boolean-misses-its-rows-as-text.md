# A prepared boolean missed its rows once they were text

**Found by** independent model-run testing of the fix to [leading zeros](prepared-text-loses-its-leading-zeros.md).

**How it showed.** After a merge of `boolean` to `text`, a prepared `WHERE paid = $1` with `t` found no row and gave no error, because the rows hold `true`. So did an ISO time, or a uuid in capitals.

**Cause.** That fix used any text as it was sent, where the code before it had always read it as the old type. Each is right for some clients: the sender of `02134` may mean the text, and the sender of `t` means the value.

**Fix.** `SentParameters` reads it both ways. If they give one text, or it is no value of the old type, it is used. Otherwise the client gets the `0A000` on which drivers prepare again. PostgreSQL refuses all of these, with `42883`.

**Cost.** A client that means the text `007` is refused too, until it prepares again.

**Test.** `PreparedAcrossMergesTest.aParameterThatHasTwoReadingsAsTextIsRefused`. In `parametersKeepTheTypesThatWereDescribed`, `007` now expects that error, where it expected no row.

**Left as it is.** A prepared `INSERT` of `007` still stores `7`. It can be planned with the described type, and PostgreSQL stores the same.
