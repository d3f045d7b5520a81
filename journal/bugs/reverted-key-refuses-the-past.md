# A reverted key refused a branch of the past

**Found by:** A random story of the simulation, seed 72005.

**How it showed.** A table was written, a column of its key was widened, and that merge was reverted. `branch create --at` then refused a time before the write: the table was "given another primary key".

**Cause.** A write is undone under the key that the log holds, so every later swap must keep a key's bytes. Only a cast that cannot fail was known to, and the revert's can.

**Fix.** A narrowing of integers, and the exact cast that undoes a widening, either keep the bytes or fail. `Undoing` now takes both for the same key. A logged value that does not fit is still refused.

**Not chosen.** Comparing each logged row's old and new key. Under a key of other columns the two can agree by chance, and a deleted row would then come back over another.

**Test.** [The script](../../regressions/sql/reverted-key-refuses-the-past.py).
