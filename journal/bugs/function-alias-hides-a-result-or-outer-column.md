# A function's alias hid a result or an outer column

**Found by:** Independent model-run testing of 70dcf0bd.

**How it showed.** `SELECT lower(tag) AS tag, count(*) FROM orders, jsonb_array_elements_text(tags) tag GROUP BY tag` grouped by the raw element, so groups were split.

**Cause.** The alias of a function with one column was added as a hidden column, and so was found before a result's name and an outer query's column. To PostgreSQL it is the item's whole row, which comes last.

**Fix.** The hidden column is gone. An item knows whether its row is one value, and `Names` gives that value where it would otherwise refuse a whole row. Views are spelled through the same lookup.

**Test.** `evaluation.sql`, which `SqlMatchesPostgresTest` runs here and on PostgreSQL, also through views.

A view that was stored with the wrong meaning keeps it, since its text names the column.
