-- The end of the source's log, its time, and a number that changes with any DDL that matters. It runs before each batch, so it must be cheap.
WITH relations AS (
  SELECT oid, relname, relnamespace, relkind, relreplident, relrowsecurity, relpersistence FROM pg_class
  WHERE oid >= 16384 AND relkind IN ('r', 'p', 'v', 'i', 'S') AND relpersistence <> 't' AND relnamespace <> 'pg_toast'::regnamespace
), facts(fact) AS (
  SELECT concat(r, (SELECT nspname FROM pg_namespace WHERE oid = r.relnamespace)) FROM relations r
  UNION ALL SELECT concat('a', attrelid, '.', attnum, '.', a.xmin) FROM pg_attribute a JOIN relations r ON r.oid = attrelid WHERE attrelid >= 16384 AND attnum > 0 AND relkind = 'r'
  UNION ALL SELECT concat('c', oid, '.', xmin) FROM pg_constraint WHERE oid >= 16384 AND (conrelid = 0 OR conrelid IN (SELECT oid FROM relations))
  UNION ALL SELECT concat('d', oid) FROM pg_attrdef WHERE adrelid IN (SELECT oid FROM relations)
  UNION ALL SELECT concat('e', oid, '.', xmin) FROM pg_enum
  UNION ALL SELECT concat('h', inhrelid) FROM pg_inherits WHERE inhrelid IN (SELECT oid FROM relations)
  UNION ALL SELECT concat('i', indexrelid, indisvalid, indisreplident) FROM pg_index WHERE indexrelid IN (SELECT oid FROM relations)
  UNION ALL SELECT concat('p', oid, '.', xmin) FROM pg_publication
  UNION ALL SELECT concat('m', oid) FROM pg_publication_rel
  UNION ALL SELECT concat('v', oid, '.', xmin) FROM pg_rewrite WHERE ev_class IN (SELECT oid FROM relations)
)
SELECT pg_current_wal_flush_lsn() - '0/0', (extract(epoch FROM clock_timestamp()) * 1000)::int8, concat(sum(hashtextextended(fact, 0))) FROM facts
