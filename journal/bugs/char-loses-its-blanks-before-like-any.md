# A char lost its blanks before `LIKE ANY`

**Found by** independent model-run testing of 3419548c.

**How it showed.** On a `char(4)`, `c LIKE ANY (ARRAY[$1, $2])` matched `ab` and not the padded value, so it gave other rows than PostgreSQL.

**Cause.** Our fix for `= ANY` in 4b208a0c cast the char to text for every operator.

**Fix.** `Binder.quantified` casts it only for a comparison.

**Test.** "A list of patterns meets a char with its trailing blanks" in `conversations.txt`.
