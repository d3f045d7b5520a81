# A view of a mixed cluster could not be read

**Found by:** The project's own records.

**How it showed.** While builds were mixed, a new catalog took views that the gateways of 0.4.0 refuse. The changelog only warned of it.

**Cause.** A view is kept as text, which each gateway binds.

**Fix.** `ViewVersions` refuses such a view until `upgrade finish`. The forms were found by reading the changes to the parser and the binder since 0.4.0.

**Test.** `ViewVersionsTest`.
