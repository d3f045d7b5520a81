# Misfits with long values killed production

**Found by:** Independent model-run testing of 03e44ccd.

**How it showed.** 120 texts of 2 MB did not convert to integer. `merge apply` never answered, and the node ran out of heap, also after a restart.

**Cause.** A misfit's reason is the error's message, which quotes the value. Listings were bounded only in number.

**Fix.** A reason is cut to 1,000 characters, its start and its end, when it is stored and when it is read, so stored ones need no migration. So is the text of each part of a listed key.

**Test.** `ReasonTest`. The script ends with the merge blocked.
