# setval moved another table's counter

**Found by** independent model-run testing of 03e44ccd.

**How it showed.** With `invoice.line_id` and `invoice_line.id`, the documented `setval(pg_get_serial_sequence(...), ...)` for the second moved the first one's counter, and the second went on from 1.

**Cause.** A counter has no stored name. Both got `invoice_line_id_seq`, and the name was looked up as the first relation that had it.

**Fix.** The catalogs name all counters together. The older one keeps the plain name and the next gets a number, as in PostgreSQL; names of tables and indexes count as taken. Unlike there, the numbered name becomes the plain one once the older column is dropped.

**Test.** `subqueries.sql` in `StatementsMatchPostgresTest`.
