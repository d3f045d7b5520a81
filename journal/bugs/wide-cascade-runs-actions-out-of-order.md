# A wide cascade ran its actions out of order

**Found by:** Independent model-run testing of 1149c4f4. No release had it.

**How it showed.** A `DELETE` cascaded to 40,000 invoices. A refund that PostgreSQL deletes survived with NULLs, or failed its check with `23514`.

**Cause.** [The fix for a cascade's memory](cascade-through-a-referenced-table-runs-out-of-memory.md) worked off the queue in the middle of a cascade. So a deep `SET NULL` for an early row ran before a shallower `CASCADE` for a late one. The wrong guess was that only checks can tell the order, and that trying them again was enough.

**Fix.** A cascade is set aside only if each table below its parent is reached by one key, or only by keys that delete, and no action changes a referenced value. Only duties of those same deletes may go first. Checks then need no second try.

**Test.** The last part of `evaluation.sql`, which `SqlMatchesPostgresTest` compares with PostgreSQL.
