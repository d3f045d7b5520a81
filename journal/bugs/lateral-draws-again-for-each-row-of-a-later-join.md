# A lateral item drew again for each row of a later join

**Found by:** Independent model-run testing of 70dcf0bd.

**How it showed.** `orders o CROSS JOIN LATERAL (SELECT o.region || nextval('n')) x JOIN lines l ON ...` gave each line of an order its own number.

**Cause.** Inner joins were ordered by size alone, and an item without an equality went last.

**Fix.** A lateral item that draws comes after all that is written before it. A later table may pass it only if it is read by a unique key. Freezing the whole order would have been simpler, but would draw or lock for every order where the query names one line.

**Test.** `evaluation.sql`, which `SqlMatchesPostgresTest` runs here and on PostgreSQL, also through views.
