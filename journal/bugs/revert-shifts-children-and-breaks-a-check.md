# A revert gave later children other parents, and made up values that a check refuses

Found in the project's own records, as what [an earlier fix](revert-gives-later-children-other-parents.md) left.

**Cause.** A search for orphans passes if some parent has the value, and nothing told the children that were written since the merge. A `NOT VALID` check is run on no old row, and the revert took the values that it worked out for old ones.

**Fix.** Both are now requirements on the revert's rows, which `--discard-new-data` does not set aside. From version 6, a merge that renumbers parents and not their children alike gives each child hidden copies of its key, also in a table that it leaves alone. A child whose key differs from them blocks the revert. Casts, `lower` and the like need none: a later child's value had no other parent before, so the search for orphans is enough. At first that held for any nest of such functions, until a model-run reading found `lower(btrim(k, 'a'))`; see `ChildMarksTest`. A `NOT VALID` check must hold on each row in which the revert works out, fills or defaults a value that the check reads. If it reads a rewritten column and another, the merge also notes which rows broke it, and only those are spared.

**What was weighed.** Converting the later children back would keep their parents. But the child's table would then change in the revert and not in the merge, and every history pairs those two. Refusing all such reverts would also have stopped the one that follows a mistake at once.

**Cost.** Such a merge copies the child's table, and a later change of that table ends the chance.

**What stays.** A value that a client wrote as it is, while the merge had dropped the check, stays, as under `ADD CONSTRAINT ... NOT VALID`. So does a dropped column's value that comes back beside a later one: to note which rows broke the check would make every such drop a copy.

**Tests.** `DefinitionsTest.aRevertIsBlockedByALaterChildOfRenumberedParents` and `aRevertMakesUpNoValueThatBreaksACheckWhichIsNotValid`, and the script.
