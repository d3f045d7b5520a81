-- The source's schema as one JSON document, with the fields of SourceSchema. The parameter is the publication's name.
WITH spaces AS (
  SELECT oid, nspname FROM pg_namespace WHERE nspname !~ '^pg_' AND nspname <> 'information_schema'
), of_extensions AS (
  SELECT classid, objid FROM pg_depend WHERE deptype = 'e'
), relations AS (
  SELECT c.*, format('%I.%I', n.nspname, c.relname) AS name
  FROM pg_class c JOIN spaces n ON n.oid = c.relnamespace
  WHERE ('pg_class'::regclass::oid, c.oid) NOT IN (TABLE of_extensions)
), tables AS (
  SELECT * FROM relations WHERE relkind IN ('r', 'p')
), columns AS NOT MATERIALIZED (
  SELECT a.attrelid, a.attnum, a.attname, a.atttypid, a.atttypmod, a.attnotnull, a.attidentity, a.attgenerated,
    a.xmin AS altered, quote_ident(a.attname) AS name
  FROM pg_attribute a WHERE a.attnum > 0 AND NOT a.attisdropped
), own_columns AS (
  SELECT a.*, t.name AS of_table, format('%s.%s', t.name, a.name) AS full_name,
    format('ALTER TABLE %s ALTER COLUMN %s ', t.name, a.name) AS alter_it
  FROM columns a JOIN tables t ON t.oid = a.attrelid
), types AS (
  SELECT t.oid, t.typarray, format('%I.%I', n.nspname, t.typname) AS name,
    CASE t.typtype WHEN 'e' THEN 'TYPE' ELSE 'DOMAIN' END AS word,
    CASE t.typtype WHEN 'e' THEN
      format('ENUM (%s)', (SELECT string_agg(quote_literal(enumlabel), ', ' ORDER BY enumsortorder) FROM pg_enum WHERE enumtypid = t.oid))
    ELSE concat_ws(' ', format_type(t.typbasetype, t.typtypmod), 'DEFAULT ' || pg_get_expr(t.typdefaultbin, 0), CASE WHEN t.typnotnull THEN 'NOT NULL' END,
      (SELECT string_agg(format('CONSTRAINT %I %s', conname, pg_get_constraintdef(oid)), ' ' ORDER BY conname) FROM pg_constraint WHERE contypid = t.oid AND contype = 'c'))
    END AS body
  FROM pg_type t JOIN spaces n ON n.oid = t.typnamespace
  WHERE t.typtype IN ('e', 'd') AND ('pg_type'::regclass::oid, t.oid) NOT IN (TABLE of_extensions)
), sequences AS (
  SELECT r.oid, r.name, d.deptype, d.refobjid, d.refobjsubid, format_type(s.seqtypid, NULL) AS type,
    concat_ws(' ', 'START WITH', s.seqstart, 'INCREMENT BY', s.seqincrement, CASE WHEN s.seqmin <> 1 THEN 'MINVALUE ' || s.seqmin END,
      CASE WHEN s.seqmax NOT IN (32767, 2147483647, 9223372036854775807) THEN 'MAXVALUE ' || s.seqmax END, CASE WHEN s.seqcycle THEN 'CYCLE' END) AS options
  FROM relations r JOIN pg_sequence s ON s.seqrelid = r.oid
  LEFT JOIN pg_depend d ON d.classid = 'pg_class'::regclass AND d.objid = r.oid AND d.refclassid = 'pg_class'::regclass AND d.deptype IN ('a', 'i')
), keys AS NOT MATERIALIZED (
  SELECT i.*, ARRAY(SELECT a.name FROM unnest(i.indkey::int2[]) WITH ORDINALITY k(attnum, n) JOIN columns a ON a.attrelid = i.indrelid AND a.attnum = k.attnum
    WHERE k.n <= i.indnkeyatts ORDER BY k.n) AS names
  FROM pg_index i WHERE i.indisunique AND i.indisvalid AND i.indimmediate
), items(kind, name, "table", version, "create", "drop") AS (
  SELECT 'schema', quote_ident(nspname), '', '', format('CREATE SCHEMA IF NOT EXISTS %I', nspname), '' FROM spaces WHERE nspname <> 'public'
  UNION ALL
  SELECT 'type', name, '', '', format('CREATE %s %s AS %s', word, name, body), format('DROP %s IF EXISTS %s', word, name) FROM types
  UNION ALL
  SELECT 'sequence', name, '', '', format('CREATE SEQUENCE %s AS %s %s', name, type, options), format('DROP SEQUENCE IF EXISTS %s CASCADE', name)
  FROM sequences WHERE deptype IS DISTINCT FROM 'i'
  UNION ALL
  SELECT 'not_null', full_name, of_table, '', alter_it || 'SET NOT NULL', alter_it || 'DROP NOT NULL'
  FROM own_columns a WHERE attnotnull AND NOT EXISTS (SELECT FROM keys WHERE indrelid = a.attrelid AND indisprimary AND a.name = ANY (names))
  UNION ALL
  SELECT 'identity', s.name, of_table, '',
    alter_it || format('ADD GENERATED %s AS IDENTITY (SEQUENCE NAME %s %s)', CASE attidentity WHEN 'a' THEN 'ALWAYS' ELSE 'BY DEFAULT' END, s.name, s.options),
    alter_it || 'DROP IDENTITY'
  FROM own_columns a JOIN sequences s ON s.deptype = 'i' AND s.refobjid = a.attrelid AND s.refobjsubid = a.attnum
  UNION ALL
  SELECT 'default', full_name, of_table,
    (SELECT concat(string_agg(s.type || s.options, ',' ORDER BY s.oid)) FROM pg_depend p JOIN sequences s ON s.oid = p.refobjid WHERE p.classid = 'pg_attrdef'::regclass AND p.objid = d.oid),
    alter_it || 'SET DEFAULT ' || pg_get_expr(d.adbin, d.adrelid), alter_it || 'DROP DEFAULT'
  FROM own_columns a JOIN pg_attrdef d ON d.adrelid = a.attrelid AND d.adnum = a.attnum WHERE attgenerated = ''
  UNION ALL
  SELECT 'ownership', s.name, of_table, s.type || s.options, format('ALTER SEQUENCE %s OWNED BY %s', s.name, full_name), format('ALTER SEQUENCE IF EXISTS %s OWNED BY NONE', s.name)
  FROM own_columns a JOIN sequences s ON s.deptype = 'a' AND s.refobjid = a.attrelid AND s.refobjsubid = a.attnum
  UNION ALL
  SELECT 'comment', name, of_table, '', format('COMMENT ON %s %s IS %L', word, name, description), format('COMMENT ON %s %s IS NULL', word, name)
  FROM (SELECT 'TABLE', name, name, oid, 0 FROM tables UNION ALL SELECT 'COLUMN', full_name, of_table, attrelid, attnum FROM own_columns) o(word, name, of_table, id, part)
  JOIN pg_description ON classoid = 'pg_class'::regclass AND objoid = id AND objsubid = part
  UNION ALL
  SELECT CASE k.contype WHEN 'c' THEN 'check' WHEN 'f' THEN 'foreign_key' ELSE 'index' END, format('%s.%I', t.name, k.conname), t.name, k.oid::text,
    format('ALTER TABLE %s ADD CONSTRAINT %I %s', t.name, k.conname, pg_get_constraintdef(k.oid)),
    format('ALTER TABLE %s DROP CONSTRAINT IF EXISTS %I', t.name, k.conname)
  FROM pg_constraint k JOIN tables t ON t.oid = k.conrelid WHERE k.contype IN ('c', 'f', 'u', 'x') OR (k.contype = 'p' AND k.condeferrable)
  UNION ALL
  SELECT 'index', format('%s.%I', t.name, x.relname), t.name, x.oid::text, regexp_replace(pg_get_indexdef(x.oid), ' WITH \((fillfactor|deduplicate_items)=[^)]*\)', ''),
    format('DROP INDEX IF EXISTS %s', x.name)
  FROM pg_index i JOIN tables t ON t.oid = i.indrelid JOIN relations x ON x.oid = i.indexrelid
  WHERE i.indisvalid AND NOT EXISTS (SELECT FROM pg_constraint WHERE conrelid = t.oid AND conindid = x.oid AND contype IN ('p', 'u', 'x'))
  UNION ALL
  SELECT 'view', name, '', '', format('CREATE VIEW %s AS %s', name, rtrim(pg_get_viewdef(oid), ';')), format('DROP VIEW IF EXISTS %s CASCADE', name)
  FROM relations WHERE relkind = 'v'
), described AS (
  SELECT t.oid::int8, t.name, t.relname AS bare_name,
    CASE
      WHEN t.relkind = 'p' OR EXISTS (SELECT FROM pg_inherits WHERE t.oid IN (inhparent, inhrelid)) THEN 'partitions and inheritance are not supported. Make it one plain table'
      WHEN t.relpersistence = 'u' THEN format('it is unlogged, so its changes cannot be followed. Run ALTER TABLE %s SET LOGGED', t.name)
      WHEN NOT pg_has_role(t.relowner, 'USAGE') OR NOT has_table_privilege(t.oid, 'SELECT') THEN 'only its owner may publish it. Connect as a member of the role ' || t.relowner::regrole
      WHEN row_security_active(t.oid) THEN 'row security would hide some of its rows. Connect as a role with BYPASSRLS'
      WHEN NOT EXISTS (SELECT FROM columns WHERE attrelid = t.oid AND attgenerated = '') THEN 'it has no column to copy. Drop it'
      WHEN t.relreplident <> 'f' AND r.indexrelid IS NULL
        THEN format('it has no replica identity, so following it would make its updates and deletes fail. Add a primary key, or run ALTER TABLE %s REPLICA IDENTITY FULL', t.name)
      WHEN EXISTS (SELECT FROM columns a WHERE attrelid = t.oid AND attgenerated <> ''
        AND (a.name = ANY (p.names) OR a.name = ANY (r.names) OR (t.relreplident = 'f' AND attgenerated = 'v')))
        THEN 'its key or replica identity has a generated column, whose values PostgreSQL does not send. Give it a primary key of other columns'
    END AS obstacle,
    (SELECT coalesce(json_agg(json_build_object('name', a.name, 'bare_name', a.attname, 'type', format_type(a.atttypid, a.atttypmod),
        'array', b.typcategory = 'A', 'base_type', format_type(CASE b.typcategory WHEN 'A' THEN b.typelem ELSE b.oid END, NULL),
        'generated', (SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE adrelid = t.oid AND adnum = a.attnum AND a.attgenerated <> '')) ORDER BY a.attnum), '[]')
      FROM columns a JOIN pg_type y ON y.oid = a.atttypid JOIN pg_type b ON b.oid = CASE y.typtype WHEN 'd' THEN y.typbasetype ELSE y.oid END
      WHERE a.attrelid = t.oid) AS columns,
    (SELECT quote_ident(relname) FROM pg_class WHERE oid = p.indexrelid) AS key_name,
    coalesce(p.names, '{}') AS key,
    (SELECT coalesce(json_agg(names), '[]') FROM keys WHERE indrelid = t.oid) AS unique_keys,
    (SELECT coalesce(json_agg(json_build_object('name', format('%s.%I', t.name, k.conname), 'parent', (SELECT name FROM tables WHERE oid = k.confrelid),
        'columns', ARRAY(SELECT name FROM unnest(k.conkey) WITH ORDINALITY u(number, n) JOIN columns ON attrelid = k.conrelid AND attnum = number ORDER BY n),
        'referenced', ARRAY(SELECT name FROM unnest(k.confkey) WITH ORDINALITY u(number, n) JOIN columns ON attrelid = k.confrelid AND attnum = number ORDER BY n))), '[]')
      FROM pg_constraint k WHERE k.conrelid = t.oid AND k.contype = 'f') AS "references",
    concat_ws(';', t.oid, p.names, m.oid, m.publication,
      (SELECT string_agg(concat_ws(' ', a.attnum, a.name, format_type(a.atttypid, a.atttypmod), a.atttypid, (SELECT body FROM types WHERE a.atttypid IN (oid, typarray)),
          (SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE adrelid = t.oid AND adnum = a.attnum AND a.attgenerated <> '')), ',' ORDER BY a.attnum)
        FROM columns a WHERE a.attrelid = t.oid)) AS version,
    json_build_object('file', t.relfilenode::int8, 'alterations', (SELECT md5(concat(string_agg(altered::text, ',' ORDER BY attnum))) FROM columns WHERE attrelid = t.oid)) AS storage,
    CASE t.relreplident WHEN 'f' THEN 'full' ELSE coalesce((SELECT format('%s.%I', t.name, relname) FROM pg_class WHERE oid = r.indexrelid), '') END AS replica_identity,
    m.oid IS NOT NULL AS published,
    coalesce(pg_relation_size(nullif(t.reltoastrelid, 0)), 0) > 0 AS has_large_values
  FROM tables t
  LEFT JOIN keys p ON p.indrelid = t.oid AND p.indisprimary
  LEFT JOIN keys r ON r.indrelid = t.oid AND CASE t.relreplident WHEN 'd' THEN r.indisprimary WHEN 'i' THEN r.indisreplident END
  LEFT JOIN (SELECT m.oid, m.prrelid, b.xmin AS publication FROM pg_publication_rel m JOIN pg_publication b ON b.oid = m.prpubid WHERE b.pubname = ?) m ON m.prrelid = t.oid
), absent(name, reason) AS (
  SELECT 'materialized view ' || name, 'materialized views are not supported. Make it a view or a table' FROM relations WHERE relkind = 'm'
  UNION ALL
  SELECT 'foreign table ' || name, 'foreign tables are not supported. Read that server from the application' FROM relations WHERE relkind = 'f'
  UNION ALL
  SELECT format('table %I.%I', n.nspname, c.relname), 'it belongs to an extension, so its rows stay behind. Copy those that you need into a table of your own'
  FROM pg_class c JOIN spaces n ON n.oid = c.relnamespace WHERE c.relkind IN ('r', 'p') AND ('pg_class'::regclass::oid, c.oid) IN (TABLE of_extensions)
  UNION ALL
  SELECT 'function ' || p.oid::regprocedure, 'functions are not supported. Move its work into the application'
  FROM pg_proc p JOIN spaces n ON n.oid = p.pronamespace WHERE ('pg_proc'::regclass::oid, p.oid) NOT IN (TABLE of_extensions)
  UNION ALL
  SELECT format('trigger %s.%I', t.name, tgname), 'triggers are not supported. What it writes on the source arrives; after the import, the application must do that'
  FROM pg_trigger JOIN relations t ON t.oid = tgrelid WHERE NOT tgisinternal
  UNION ALL
  SELECT format('rule %s.%I', t.name, rulename), 'rules are not supported. Move its work into the application' FROM pg_rewrite JOIN tables t ON t.oid = ev_class
  UNION ALL
  SELECT format('policy %s.%I', t.name, polname), 'row security is not supported, so every user sees every row' FROM pg_policy JOIN tables t ON t.oid = polrelid
  UNION ALL
  SELECT 'large objects', 'they are not supported. Keep their bytes in a bytea column' WHERE EXISTS (SELECT FROM pg_largeobject_metadata)
  UNION ALL
  SELECT DISTINCT 'collation ' || name, 'text sorts and compares by bytes'
  FROM (SELECT datcollate::text FROM pg_database WHERE datname = current_database()
    UNION SELECT collname::text FROM pg_attribute JOIN tables t ON t.oid = attrelid JOIN pg_collation c ON c.oid = attcollation) c(name)
  WHERE name !~* '^(default|C|POSIX|C\.UTF-?8|ucs_basic)$'
)
SELECT json_build_object(
  'tables', (SELECT coalesce(json_agg(d ORDER BY d.name COLLATE "C"), '[]') FROM described d),
  'items', (SELECT coalesce(json_agg(i ORDER BY i.name COLLATE "C"), '[]')
    FROM (SELECT kind, name, "table", version || "create" AS version, "create", "drop" FROM items) i),
  'absent', (SELECT coalesce(json_agg(a ORDER BY a.name COLLATE "C"), '[]') FROM absent a))
