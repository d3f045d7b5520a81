# The diff printed tabs as question marks

Found by independent model-run testing of 70dcf0bd. The SQL was invalid, or had another constant.

**Cause.** Every control character was hidden, so that none moves the cursor.

**Fix.** Tabs stay, and a string with any other control character is printed as `E'...'`.

**Tests.** `ReportsTest`.
