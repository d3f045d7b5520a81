# `ALTER SEQUENCE` did not know the names that the catalogs show

**Found by:** The project's own records.

**How it showed.** With `bill.line_id` and `bill_line.id`, the catalogs showed `bill_line_id_seq1`, which `ALTER SEQUENCE` and `SEQUENCE NAME` refused. The plain name stood for whichever table came first.

**Cause.** [The catalogs' naming](setval-moves-another-tables-counter.md) was not the editor's.

**Fix.** Both use `DefaultNames.sequences`.

**Test.** `catalogs.sql` in `StatementsMatchPostgresTest`.

**No bug.** The lead feared that a dump and restore would mix the two counters up. `pg_dump` is refused, `anabranch schema` prints no sequence's name, and neither statement changes a counter.
