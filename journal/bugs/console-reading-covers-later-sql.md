# "I have read the new SQL" covered SQL that came later

Found by reading the console's code, and then shown in Chromium while production took writes.

**How it showed.** The page asked the reviewer to read a second revision. A third, with a `DROP COLUMN`, arrived while the same note and button stood, and one click offered *Approve* for it.

**Cause.** Each refresh gave the button that looked the same a new handler, with the newest revision.

**Fix.** The button stands for the revision at which the note appeared. If there is a newer one, the page says that the SQL changed again, and asks once more.

**Test.** `ConsoleTest.sqlThatChangesWhileItIsBeingReadMustBeReadAgain`.
