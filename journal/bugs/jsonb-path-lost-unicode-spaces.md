# A `jsonb` path lost Unicode spaces

**Found by** independent model-run testing of 921de399, whose journal entry named the old reader's habit but not this effect.

**How it showed.** With a key that ends in U+3000, `j #> ARRAY[key]` read the member without that space. `jsonb_set` and `#-` find their member in the same way.

**Cause.** A path travels as the text of an array. That quotes only ASCII's spaces, and the reader of paths stripped all of Unicode's.

**Fix.** New calls read a path as any array is read. They carry a third revision, so stored expressions keep their results.

**Test.** The paths near the end of `arrays.sql`.
