# One Django migration cannot rename a model twice

Found by an independent model-run reading of [the fix for two models](django-cannot-rename-two-models.md). Open.

**How it shows.** A migration that swaps two models' names through a third gets `0A000`. With a migration for each rename, it runs.

**Cause.** The update of a content type waits for the commit, and no read sees it. `ModelRenames` therefore refuses a lookup of a name that a waiting rename has given or taken.

**No fix was tried.** The lookup would have to be answered from the waiting renames, which would then have to follow rollbacks to savepoints too. There was no time to test that.

**Test.** The script of this name, marked as open.
