# A diff dropped a domain that columns still had

**Found by:** Model-run random edits on two branches, whose diffs were run on PostgreSQL 15.

**How it showed.** A branch dropped a domain and made another of that name, which is how its base type is changed. The merge was right, but the diff's SQL failed with `2BP01`. So it did for a sequence that a default drew from.

**Cause.** An object whose name is taken again is dropped early, before any column changes.

**Fix.** The diff first gives such columns their base type, or drops their default. For a domain with a default or `NOT NULL`, only PostgreSQL runs that statement.

**Test.** `DefinitionMergeTest`.
