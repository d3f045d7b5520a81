-- Literals.
SELECT '{1,2,NULL}'::int[], '{}'::text[], ' { a b , "c,d" , "" , "NULL" , null , e\,f , g\  } '::text[], '[0:1]={7,8}'::int[]
SELECT ARRAY['a"b', 'c\d', '{', ' ', 'Null', NULL], ARRAY[1, 2.5], ARRAY[true, NULL], ARRAY[]::uuid[], ARRAY['1', 2]::bigint[]
SELECT ARRAY['\x00ff'::bytea], ARRAY['{"a": [1]}'::jsonb], ARRAY[timestamp '2024-01-02 03:04'], ARRAY[interval '1 day'], ARRAY[1e20::float8]
SELECT '{abc,d}'::varchar(2)[], '{a}'::char(3)[], '{1.55}'::numeric(3,1)[], '{1.5}'::numeric[]::int[], '{1}'::text::int[], ARRAY[1]::text, '{t}'::bool[]::text[]
SELECT '{1,}'::int[]
SELECT '{"a"b}'::text[]
SELECT '{a'::text[]
SELECT '{a} x'::text[]
SELECT '{x}'::int[]
SELECT '{70000}'::smallint[]
SELECT ARRAY[]
SELECT ARRAY[1, true]
SELECT ARRAY[1]::date[]
SELECT (1)[1]
SELECT (lower('a'))[1]
SELECT 1 = ANY (2)
SELECT ARRAY[1] = ARRAY['a']
SELECT ARRAY[1] @> ARRAY['a']
SELECT ARRAY[1] + ARRAY[1]
SELECT ARRAY[1] || 'a'::text
SELECT cardinality('{1}')
SELECT pg_typeof(ARRAY[1])::text, pg_typeof('{a}'::varchar(3)[])::text, '{1,4294967295}'::oid[]::int[]
SELECT '{-1}'::oid[]::text, '{xxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxx}'::name[]::text
SELECT x::int FROM (SELECT (-1)::oid AS x) wrapped
-- Columns.
CREATE TABLE tagged (id int PRIMARY KEY, tags varchar(5)[] NOT NULL DEFAULT '{}', ns integer ARRAY DEFAULT ARRAY[1, 2], at timestamptz[], n int GENERATED ALWAYS AS (cardinality(tags)) STORED, CHECK (0 < ALL (ns)), CHECK (tags[1] <> 'no'))
CREATE INDEX ON tagged (tags DESC)
CREATE INDEX ON tagged ((ns[1])) WHERE 'a' = ANY (tags)
INSERT INTO tagged (id) VALUES (1)
INSERT INTO tagged VALUES (2, '{a,b}', '{3,NULL}', '{2024-01-01 10:00}'), (3, ARRAY['b', 'c d'], NULL, NULL), (4, '{a}', ARRAY[4.4], '{}'), (5, '{a,NULL}', '{}', NULL)
INSERT INTO tagged VALUES (6, '{toolong}')
INSERT INTO tagged VALUES (6, '{no}')
INSERT INTO tagged VALUES (6, '{}', '{1,0}')
INSERT INTO tagged VALUES (6, 'a')
INSERT INTO tagged VALUES (6, '{}', 1)
SELECT * FROM tagged ORDER BY tags DESC
SELECT id FROM tagged WHERE tags = '{a}'
SELECT id FROM tagged WHERE tags > '{a}' AND tags <= '{b}'
SELECT id FROM tagged WHERE tags IN ('{a}', '{}')
SELECT id FROM tagged WHERE tags @> '{a}' AND NOT ns && ARRAY[3]
SELECT id FROM tagged WHERE ns[1] = 3 AND 'a' = ANY (tags)
SELECT id, 'c d' LIKE ANY (tags), 'A' NOT ILIKE ALL (tags), 'b' ~ ANY (tags), 3.0 = ANY (ns), tags[2], tags[2:], tags[:1], tags[:] FROM tagged
SELECT a.id, b.id FROM tagged a JOIN tagged b ON b.id = ANY (a.ns)
SELECT id FROM tagged WHERE id = ANY ((SELECT ns FROM tagged WHERE id = 1)::int[])
SELECT tag, count(*), array_agg(id ORDER BY id DESC) FROM tagged, unnest(tags) tag GROUP BY tag ORDER BY tag
SELECT id, unnest(tags), unnest(ns), generate_subscripts(tags, 1) FROM tagged
SELECT * FROM unnest(ARRAY[1, 2], '{a}'::text[]) WITH ORDINALITY AS u (a, b, c)
SELECT min(ns), max(ns), count(DISTINCT ns), array_agg(DISTINCT n), array_agg(id) FILTER (WHERE id > 9) FROM tagged
SELECT id, array_agg(id) OVER (ORDER BY id), lag(tags) OVER (ORDER BY id) FROM tagged ORDER BY id
SELECT id, ARRAY(SELECT b.id FROM tagged b WHERE b.id < a.id ORDER BY 1) FROM tagged a ORDER BY id
SELECT ns FROM tagged UNION SELECT ARRAY[1.0, 2] UNION SELECT '{9}' EXCEPT SELECT ARRAY[1, 2]
SELECT coalesce(ns, '{0}'), nullif(ns, '{}'), greatest(ns, '{2}'), CASE WHEN id > 2 THEN tags END FROM tagged
SELECT to_jsonb(tags), jsonb_build_object('at', at, 'ns', ns) FROM tagged
SELECT '{"a": {"b": 1}, "b": 2}'::jsonb #> tags, '{"a": 1}'::jsonb ?| tags, '{"a": 1, "b": 2, "c": 3}'::jsonb - tags FROM tagged
SELECT string_to_array('a,b,,c', ','), string_to_array('abc', NULL), string_to_array('', ','), string_to_array('a,b', ''), string_to_array('a,b', ',', 'b')
SELECT trim_array(ARRAY[1, 2], 3)
UPDATE tagged SET tags = array_append(tags, 'z'), ns = 7 || ns WHERE id < 4 RETURNING *
UPDATE tagged SET tags = tags || '{toolong}'
INSERT INTO tagged (id, tags) VALUES (1, '{y}') ON CONFLICT (id) DO UPDATE SET tags = array_remove(tagged.tags, 'z') || excluded.tags RETURNING tags
SELECT column_name::text, data_type, udt_name::text, character_maximum_length FROM information_schema.columns WHERE table_name = 'tagged'
SELECT format_type(atttypid, atttypmod), attndims FROM pg_attribute WHERE attrelid = 'tagged'::regclass AND attnum > 0
-- Keys.
CREATE TABLE paths (path numeric[] PRIMARY KEY)
INSERT INTO paths VALUES ('{1.0}'), ('{1,2}'), ('{}'), ('{NULL}'), ('[2:2]={1}'), ('{-1}')
INSERT INTO paths VALUES ('{1.00}')
SELECT * FROM paths ORDER BY path
SELECT * FROM paths WHERE path = '{1}'
WITH RECURSIVE walk (n, seen) AS (SELECT 1, ARRAY[1] UNION ALL SELECT n * 2 % 7, seen || n * 2 % 7 FROM walk WHERE n * 2 % 7 <> ALL (seen)) SELECT * FROM walk
SELECT ARRAY[1.0] = ARRAY[1.00], ARRAY[10] > ARRAY[9], ARRAY[1, 2] || 3
-- Tools read a default by its cast.
CREATE TABLE defaulted (id int PRIMARY KEY DEFAULT 1, a varchar(5)[] DEFAULT '{}', b text DEFAULT 'it''s', c varchar(3) DEFAULT 'x', d jsonb DEFAULT '{}', e date DEFAULT '2024-01-02', f bool DEFAULT true, g char(2) DEFAULT 'ab')
SELECT column_name::text, column_default::text FROM information_schema.columns WHERE table_name = 'defaulted'
SELECT ARRAY['a'] COLLATE "C"
SELECT j #> ARRAY[k], j ?& ARRAY[chr(8195) || 'a'], j #- ARRAY[k], jsonb_set(j, ARRAY[k], '3') FROM (SELECT 'a' || chr(12288) AS k, jsonb_build_object('a' || chr(12288), 1, 'a', 2) AS j) s
SELECT jsonb_set('{"a": 1}', E'{a\u3000}', '2'), '{"a,b": 1}'::jsonb #> '{a\,b}'
SELECT array_position('{3,1}', 1), array_positions('{b,a}', 'a'), array_append(NULL, 1), array_prepend(1.5, '{2}'), array_remove('{a,b}', 'a'::text), array_replace('{1}', 1, 2)

-- Arrays of an enum
CREATE TYPE shade AS ENUM ('pale', 'dark')
CREATE TABLE shaded (id int PRIMARY KEY, s shade[] NOT NULL DEFAULT ARRAY[]::shade[])
INSERT INTO shaded VALUES (1, DEFAULT), (2, '{dark,pale}'), (3, ARRAY['pale'::shade])
INSERT INTO shaded VALUES (4, '{grey}')
UPDATE shaded SET s = array_append(s, 'dark') WHERE s @> '{pale}' RETURNING *
SELECT id, s, s[1], 'dark' = ANY (s), to_jsonb(s) FROM shaded ORDER BY s
SELECT format_type(atttypid, atttypmod), t.typname::text, e.typname::text, e.typarray = t.oid FROM pg_attribute JOIN pg_type t ON t.oid = atttypid JOIN pg_type e ON e.oid = t.typelem WHERE attrelid = 'shaded'::regclass AND attnum = 2
SELECT data_type, udt_schema::text, udt_name::text FROM information_schema.columns WHERE table_name = 'shaded'
DROP TYPE shade
