CREATE TABLE ja (id int PRIMARY KEY, name text, boss int)
CREATE TABLE jb (id bigint, n int, name varchar(9), PRIMARY KEY (id, n))
INSERT INTO ja VALUES (1, 'a', NULL), (2, 'b', 1), (3, NULL, 1), (4, 'd', 2)
INSERT INTO jb VALUES (1, 1, 'a'), (1, 2, 'x'), (2, 1, NULL), (9, 1, 'd')

-- Names
SELECT * FROM ja JOIN jb USING (id)
SELECT * FROM ja FULL JOIN jb USING (name, id)
SELECT id, ja.id, jb.* FROM ja RIGHT JOIN jb USING (id)
SELECT * FROM ja NATURAL LEFT JOIN jb
SELECT id, count(*) FROM ja FULL JOIN jb USING (id) GROUP BY id
SELECT * FROM ja LEFT JOIN (jb JOIN ja c ON c.id = jb.n) ON jb.id = ja.id
SELECT * FROM ja LEFT JOIN jb JOIN ja c ON c.id = jb.n ON jb.id = ja.id
SELECT * FROM ja, jb, ja c WHERE c.id = jb.n AND c.boss = ja.id
SELECT id FROM ja, jb
SELECT * FROM ja, ja
SELECT * FROM ja JOIN jb USING (boss)
SELECT * FROM ja JOIN jb USING (id, id)
SELECT * FROM ja, jb JOIN ja c ON c.id = ja.id
SELECT * FROM ja, (SELECT ja.id) s
SELECT * FROM ja RIGHT JOIN LATERAL (SELECT ja.id) s ON true
SELECT * FROM ja LEFT JOIN LATERAL (SELECT ja.id WHERE ja.boss = 1) s ON true
SELECT * FROM ja, generate_series(1, ja.boss) g
SELECT id, generate_series(1, boss) FROM ja
SELECT * FROM ja JOIN jb ON count(*) > 0
SELECT * FROM ja JOIN jb ON ja.name = jb.id
SELECT ja.id, c.relkind::text FROM ja JOIN pg_class c ON c.relname = 'j' || ja.name

-- Functions that return rows
SELECT generate_series('2024-01-31'::timestamp, '2024-05-03', '1 month')
SELECT d::date FROM generate_series(date '2024-01-03', date '2024-01-01', interval '-1 day') d
SELECT generate_series(timestamp '2024-01-01', '2024-01-02', '0')
SELECT generate_series(0.5, 3), generate_series(1, 0, -0.25), generate_series(1.0, NULL)
SELECT id, e.* FROM ja, jsonb_array_elements(jsonb_build_array(name, boss)) WITH ORDINALITY e
SELECT id, value FROM ja, jsonb_array_elements_text(jsonb_build_array(name, boss))
SELECT e -> 'a', e.value FROM jsonb_array_elements('[{"a": 1}]') e
SELECT * FROM jsonb_each('{"bb": [1], "c": null}') a, jsonb_each_text('{"bb": "x", "c": null}') b, jsonb_object_keys('{"k": 1}') k
SELECT jsonb_array_elements('{}')
SELECT * FROM jsonb_each('[]')

-- Groups
SELECT ja.*, count(jb.n) FROM ja LEFT JOIN jb ON jb.id = ja.id GROUP BY ja.id
SELECT jb.name FROM ja JOIN jb ON jb.id = ja.id GROUP BY ja.id
SELECT boss, (SELECT name FROM ja b WHERE b.id = ja.boss) FROM ja GROUP BY boss
SELECT (SELECT name FROM ja b WHERE b.id = ja.id) FROM ja GROUP BY boss
SELECT (SELECT name FROM ja b WHERE b.id = ja.boss), count(*) FROM ja GROUP BY 1
SELECT sum((SELECT count(*) FROM jb WHERE jb.id = ja.id)) FROM ja
SELECT boss FROM ja GROUP BY boss HAVING count(*) IN (SELECT n FROM jb WHERE name = 'x')
SELECT boss, name, grouping(boss, name), count(*) FROM ja GROUP BY CUBE (boss, name)
SELECT id, n + 1, sum(n) FROM jb GROUP BY GROUPING SETS ((id), (n + 1), (), ())
SELECT count(*) FROM jb WHERE n < 0 GROUP BY ROLLUP (id)
SELECT id, string_agg(name, ',' ORDER BY n DESC), jsonb_agg(name ORDER BY n), jsonb_object_agg(n, name) FROM jb GROUP BY id ORDER BY id
SELECT jsonb_agg(DISTINCT boss), jsonb_agg(id) FILTER (WHERE id > 9) FROM ja
SELECT jsonb_object_agg(name, id) FROM ja
SELECT percentile_cont(0.3) WITHIN GROUP (ORDER BY id DESC), percentile_disc(0.5) WITHIN GROUP (ORDER BY name), mode() WITHIN GROUP (ORDER BY boss) FROM ja
SELECT percentile_cont(2) WITHIN GROUP (ORDER BY id) FROM ja

-- Subqueries
SELECT (SELECT n FROM jb WHERE jb.id = ja.id) FROM ja
SELECT CASE WHEN id > 1 THEN (SELECT n FROM jb WHERE jb.id = ja.id) END FROM ja
SELECT id FROM ja WHERE name NOT IN (SELECT name FROM jb)
SELECT id, name IN (SELECT name FROM jb), name NOT IN (SELECT name FROM jb WHERE false) FROM ja
SELECT id FROM ja WHERE id IN (SELECT id, n FROM jb)
SELECT id FROM ja WHERE EXISTS (SELECT FROM jb WHERE jb.id = ja.id AND EXISTS (SELECT 1 FROM ja c WHERE c.id = jb.n AND c.boss = ja.id) LIMIT 1)
SELECT id, (WITH w AS MATERIALIZED (SELECT n FROM jb WHERE jb.id = ja.id) SELECT count(*) + (SELECT max(n) FROM w) FROM w) FROM ja
SELECT id FROM ja LIMIT id

-- Sets
SELECT * FROM ((SELECT 1) UNION SELECT 2) u
SELECT ((SELECT 1) LIMIT 1), ((SELECT 1) EXCEPT SELECT 2)
SELECT id FROM ja WHERE id IN ((SELECT n FROM jb) UNION (SELECT 4)) AND id > ALL ((SELECT 0) UNION (SELECT 1))
SELECT id FROM ja WHERE id IN ((SELECT max(n) FROM jb))
SELECT id FROM ja UNION SELECT id FROM jb INTERSECT SELECT 9 ORDER BY 1
SELECT id FROM jb EXCEPT ALL SELECT id FROM ja
SELECT name FROM ja INTERSECT SELECT name FROM jb EXCEPT SELECT 'a'
WITH RECURSIVE up AS (SELECT id, boss, 0 AS depth FROM ja WHERE id = 4 UNION ALL SELECT ja.id, ja.boss, depth + 1 FROM ja JOIN up ON ja.id = up.boss) SELECT * FROM up
WITH RECURSIVE r (n) AS (SELECT 1 UNION SELECT n % 5 + 1 FROM r) SELECT * FROM r
WITH RECURSIVE r (n) AS (VALUES (1) UNION ALL SELECT n + 1 FROM r) SELECT * FROM r LIMIT 4
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 0.5 FROM r) SELECT * FROM r
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT r.n FROM r, r s) SELECT * FROM r
SELECT id, (WITH RECURSIVE r (n) AS (SELECT ja.id UNION ALL SELECT n - 1 FROM r WHERE n > 0) SELECT sum(n) FROM r) FROM ja

-- More rows than an operator keeps in memory, and than one batch has
CREATE TABLE jwide (id int PRIMARY KEY, other int, filler text)
INSERT INTO jwide SELECT g, g * 7 % 9001, g || repeat('x', 2000) FROM generate_series(1, 10000) g
SELECT count(*), sum(a.id), sum(length(b.filler)) FROM jwide a FULL JOIN jwide b ON a.id = b.other
SELECT count(*), sum(b.other) FROM jwide a LEFT JOIN jwide b ON b.id = a.other
SELECT count(*) FROM (SELECT filler FROM jwide UNION SELECT filler FROM jwide) u
SELECT count(*) FROM jwide WHERE other || repeat('x', 2000) NOT IN (SELECT filler FROM jwide)
SELECT sum(length(before)), max(total) FROM (SELECT lag(filler, 4000) OVER w AS before, sum(other) OVER w AS total FROM jwide WINDOW w AS (ORDER BY id)) s

-- A condition over EXCEPT meets only the rows that remain
SELECT * FROM (SELECT 1.0 AS n EXCEPT SELECT 1.00) s WHERE n::text = '1.0'
SELECT * FROM (SELECT g FROM generate_series(0, 3) g EXCEPT SELECT 0) s WHERE 6 / g > 2
