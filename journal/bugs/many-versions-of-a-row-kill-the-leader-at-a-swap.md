# A swap loaded every version of a staged row at once

**Found by:** The project's own records. It was reasoned, not seen.

**Cause.** A slice of a translation was bounded by its rows' newest versions, but then read all the earlier ones into a list.

**Fix.** They are read one at a time. Those that are made again are charged as any write is, so a transaction with too many gets `40001`.

**Test.** The script.
