# 0.4.0 broke statements, and its changelog did not say so

**Found by** independent model-run testing of 70dcf0bd.

**How it showed.** `to_char` of an untyped value, and `@>` between two, worked in 0.3.0 and gave `42725` in 0.4.0.

**Cause.** 0.4.0 finds those calls ambiguous, as PostgreSQL does.

**Fix.** The changelog of 0.4.0 names them, and the cast that mends them. The behaviour stays.

**Test.** The script of this name, which needs a build of 0.3.0.
