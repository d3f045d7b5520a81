# Long new values of a parent killed the node

**Found by:** Independent model-run testing of 70dcf0bd.

**How it showed.** One `UPDATE` that gave 500 rows long referenced values ended production's node with `OutOfMemoryError`.

**Cause.** Each foreign key's pending check holds the parent's old and new values. Only the old were counted.

**Fix.** Both are, so a statement that needs too much gets `53200`.

**Test.** The script.
