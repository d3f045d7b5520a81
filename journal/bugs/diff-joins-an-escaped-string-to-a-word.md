# The diff joined an escaped string to the word before it

**Found by:** Independent model-run testing of 00c1ba66, as a lead with no script.

**How it showed.** `text'a<CR>b'` was printed as `textE'...'`, which is other SQL.

**Cause.** A string with a control character is printed with the prefix `E`, and nothing parted that from the type.

**Fix.** `PlainSql` parts them.

**Test.** `ReportsTest`.
