# Without a locale, commands garbled their arguments

**Found by** independent model-run testing of 70dcf0bd.

**How it showed.** With `LANG` empty, `backfill "DELETE FROM depots WHERE city <> 'Zürich'"` deleted Zürich and exited 0. `merge revert --fill` stored two U+FFFD for each umlaut.

**Cause.** Java decodes arguments by the locale, which is ASCII when none is set, and silently replaces every other byte.

**Fix.** The launcher runs Java under `C.UTF-8` if the locale's encoding is ASCII. It asks `locale charmap`, since a `LANG` that names a locale which is not installed means ASCII too. `Main` refuses any argument that still holds U+FFFD, for every command.

**Test.** `regressions/merges/backfill-garbles-text-without-a-utf-8-locale.py`, which `./check` runs.

**What failed, and what is left.** Setting the locale always would have broken terminals that really use Latin-1. A U+FFFD that was typed on purpose cannot be told from a replaced byte, so the message names `chr(65533)`.
