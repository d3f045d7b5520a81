-- WITH queries, subqueries and unions, which the gateway computes itself.
CREATE TABLE loans (id int PRIMARY KEY, cents int, country text, day date, weight real);
CREATE TABLE embargoes (id int PRIMARY KEY, country char(3), at timestamp, weight float8);
CREATE TABLE halves (id uuid, side text, PRIMARY KEY (id, side));
INSERT INTO loans VALUES (1, 300, 'US', '2024-01-01', 0.1), (2, 600, 'KP', '2024-01-02', 0.5), (3, 900, NULL, '2024-01-03', 2);
INSERT INTO embargoes VALUES (1, 'KP', '2024-01-01 12:00', 0.1);

-- A WITH query that is named twice has the same rows each time.
WITH c AS (SELECT id, cents, generate_series(1, 3) AS month FROM (SELECT * FROM loans) l)
  SELECT id, month, cents / (SELECT max(month) FROM c) FROM c ORDER BY 1, 2;
WITH a AS (SELECT id FROM loans), b AS (SELECT cents FROM loans), c AS (SELECT id, cents FROM a, b)
  SELECT count(*), sum(cents) FROM c WHERE cents >= (SELECT min(cents) FROM c);
INSERT INTO halves WITH t AS (SELECT gen_random_uuid() AS id) SELECT id, 'debit' FROM t UNION ALL SELECT id, 'credit' FROM t;
SELECT count(*), count(DISTINCT id) FROM halves;
WITH w AS MATERIALIZED (SELECT g FROM generate_series(1, 100000) g ORDER BY random() LIMIT 1) SELECT (SELECT g FROM w) = (SELECT g FROM w);
WITH w AS (SELECT random() AS r) SELECT count(DISTINCT (SELECT r + 0 * g FROM w)) FROM generate_series(1, 9) g;
SELECT count(DISTINCT (WITH w AS (SELECT random() AS r) SELECT r + 0 * g FROM w)) FROM generate_series(1, 9) g;
-- It is computed only as far as it is read, and may outgrow memory.
WITH w AS (SELECT 1 / (5 - g) AS q FROM generate_series(1, 9) g) (SELECT q FROM w LIMIT 2) UNION ALL (SELECT q FROM w LIMIT 4);
WITH w AS (SELECT g, random() AS r, repeat('x', 20000) AS pad FROM generate_series(1, 2500) g)
  SELECT count(*), count(DISTINCT r), sum(g), sum(length(pad)) FROM (SELECT * FROM w UNION ALL SELECT * FROM w) twice;
-- One that reads an outer row is computed anew for each.
SELECT g, (WITH p AS (SELECT cents FROM loans WHERE id = g) SELECT (SELECT max(cents) FROM p) + (SELECT min(cents) FROM p)) FROM generate_series(1, 4) g;
SELECT g, (WITH p AS (SELECT g AS n), q AS (SELECT n * 2 AS n FROM p) SELECT (SELECT n FROM q)) FROM generate_series(1, 3) g;
WITH w AS (SELECT 1), w AS (SELECT 2) SELECT * FROM w;

-- Each side of IN keeps its type.
WITH o AS (SELECT * FROM loans) SELECT id, country NOT IN (SELECT country FROM embargoes), day IN (SELECT at FROM embargoes),
  weight IN (SELECT weight FROM embargoes), cents > ALL (SELECT cents FROM loans WHERE id < o.id) FROM o ORDER BY 1;
SELECT '01' IN (SELECT 1), NULL IN (SELECT 1 WHERE false), 1 IN (SELECT NULL::int), 1 NOT IN ((SELECT 1 WHERE false)), 2 = ANY ((SELECT id FROM loans));
SELECT 1 IN (SELECT 'a'::text);

-- A literal in a union takes the type of the other parts, wherever it stands.
(SELECT id, cents FROM loans ORDER BY id LIMIT 1) UNION ALL (SELECT 9, NULL) ORDER BY 1;
SELECT '1', 2.5 UNION ALL SELECT 3, '4.25' UNION ALL SELECT *, '7' FROM generate_series(5, 5);
INSERT INTO embargoes (id, at) SELECT 2, '2024-01-01 00:00+05' UNION ALL SELECT 3, timestamptz '2024-01-01 00:00+05' RETURNING at;
INSERT INTO loans (id, day) (SELECT 7, '2024-01-01') RETURNING day;
SELECT cents + (SELECT 1), count(*) FROM loans GROUP BY cents + (SELECT 1) ORDER BY cents + (SELECT 1);

-- A volatile function is called for each row and each mention.
CREATE TABLE thousand (id int PRIMARY KEY);
INSERT INTO thousand SELECT generate_series(1, 1000);
SELECT count(*) BETWEEN 250 AND 750 FROM generate_series(1, 1000) WHERE random() < 0.5;
WITH t AS (SELECT id FROM thousand) SELECT count(*) BETWEEN 250 AND 750 FROM t WHERE random() < 0.5;
SELECT count(*) FROM (SELECT DISTINCT id, gen_random_uuid() AS shown, gen_random_uuid() AS secret FROM thousand) s WHERE shown = secret;
SELECT sum(random()) = sum(random()) FROM thousand;
SELECT count(*) FROM thousand WHERE floor(random() * 2)::int <> ALL (ARRAY[0, 1]);
SELECT count(*) FROM generate_series(1, 1000) WHERE floor(random() * 2)::int NOT IN (SELECT generate_series(0, 1));

-- So is one with an effect, and for no row if there is none.
SET client_min_messages = error;
SELECT pg_advisory_lock(42) FROM loans WHERE cents < 0;
SELECT pg_advisory_unlock(42);
SELECT id, pg_try_advisory_lock(43) FROM loans ORDER BY id LIMIT 2;
SELECT pg_advisory_unlock(43), pg_advisory_unlock(43), pg_advisory_unlock(43);
SET application_name = 'untouched';
SELECT CASE WHEN id > 99 THEN set_config('application_name', 'changed', false) END FROM loans;
SHOW application_name;

-- Corners of the rules for types.
CREATE TABLE corners (id int PRIMARY KEY, code char(4), name text, r real, f float8, day date);
CREATE INDEX ON corners (day);
INSERT INTO corners VALUES (1, 'ab', 'x', 0.1, 5, '2024-01-01');
SELECT '0.1' IN (r, f), 'ab ' IN (code, name), code = ANY (ARRAY['ab ']), code = ANY ('{"ab "}') FROM corners;
SELECT id FROM corners WHERE '0.1' IN (r, f);
SELECT sum('-0'::float8), sum('-0'::real), avg('-0'::float8), sum(0.0) FROM corners;
SELECT id FROM corners WHERE day < timestamptz '294276-12-31' AND day > timestamptz '4714-11-25 BC';
SELECT id FROM corners WHERE day > timestamptz '294276-12-31' OR day < timestamptz '4714-11-25 BC';

-- ON CONFLICT takes every unique index that fits, however its expressions are spelled.
CREATE TABLE members (org int, id int, email varchar(20), active bool, verified bool, PRIMARY KEY (org, id));
CREATE UNIQUE INDEX ON members (org, lower(email)) WHERE active;
CREATE UNIQUE INDEX ON members (org, lower(email)) WHERE verified;
INSERT INTO members VALUES (1, 1, 'a', false, true);
INSERT INTO members VALUES (1, 2, 'A', true, true) ON CONFLICT (org, lower(email)) WHERE active AND verified DO NOTHING;
INSERT INTO members VALUES (1, 2, 'A', true, true) ON CONFLICT (org, lower(email::text)) WHERE verified = true DO NOTHING;
INSERT INTO members VALUES (1, 2, 'A', true, true) ON CONFLICT (org, lower(email)) WHERE active DO NOTHING;

-- A subquery fails only if a row needs its value.
SELECT CASE WHEN id < 0 THEN (SELECT 100 / count(*) FROM loans WHERE id < 0) END, coalesce(id, (SELECT id FROM loans)) FROM corners;
UPDATE corners SET name = coalesce(name, (SELECT country FROM loans)) RETURNING name;
SELECT CASE WHEN id > 0 THEN (SELECT 100 / count(*) FROM loans WHERE id < 0) END FROM corners;
UPDATE corners SET name = (SELECT country FROM loans);
DELETE FROM corners WHERE id = (SELECT id FROM loans);
SELECT name FROM corners WHERE id = (SELECT min(id) FROM loans);

-- A condition that is NULL guards those after it.
INSERT INTO corners (id, name) VALUES (2, 'no number');
SELECT id FROM corners WHERE f < 0 AND name::int > 8;
DELETE FROM corners WHERE f < 0 AND name::int > 8;

-- Two counters whose names would coincide.
CREATE TABLE bill (line_id serial PRIMARY KEY);
CREATE TABLE bill_line (id serial PRIMARY KEY);
SELECT pg_get_serial_sequence('bill', 'line_id'), pg_get_serial_sequence('bill_line', 'id');
SELECT setval(pg_get_serial_sequence('bill_line', 'id'), 500);
INSERT INTO bill DEFAULT VALUES RETURNING line_id;
INSERT INTO bill_line DEFAULT VALUES RETURNING id;

-- An aggregate gives one row, and the clock only goes forward.
SELECT id FROM loans WHERE id IN ((SELECT max(id) FROM loans));
SELECT id FROM loans WHERE id NOT IN ((SELECT max(id) FROM loans WHERE id < 0));
SELECT id FROM loans WHERE (day, id) < (clock_timestamp(), 3) ORDER BY 1;
CREATE TABLE unneeded (id int PRIMARY KEY);
INSERT INTO unneeded VALUES (9);
WITH w AS (SELECT 10 / (g - 3) x FROM generate_series(1, 5) g) SELECT id FROM unneeded WHERE (id > 0 OR id = (SELECT sum(x) FROM w)) AND id > (SELECT count(x) FROM w);
SELECT generate_series(1, 2) FROM generate_series(1, 3) WHERE generate_series > 2;
SELECT count(*) FROM (SELECT generate_series(1, 5) FROM generate_series(1, 40) g WHERE random() < 0.5) s HAVING count(*) % 5 <> 0;

-- An array's elements take their common type before they meet the other side.
SELECT timestamp '2024-03-10 00:30' = ANY(ARRAY['2024-03-10 00:30', date '2024-03-19']);
SELECT timestamp '2024-03-10 00:15' < ALL(ARRAY['2024-03-10 00:30', date '2024-03-19']);
SELECT 2 > ANY(ARRAY[3, 1.5]), 'b' LIKE ANY(ARRAY['a%', 'b%']), 1 <> ALL(ARRAY[2, NULL]);

-- A subquery reads only the columns that its outer query has grouped by.
SELECT g % 2, (SELECT count(*) FROM loans WHERE id > g % 2) FROM generate_series(0, 1) g GROUP BY 1 ORDER BY 1;
SELECT g, (SELECT count(*) FROM loans WHERE id > g % 2) FROM generate_series(0, 1) g GROUP BY g ORDER BY 1;
SELECT sum(g) IN (SELECT id FROM loans) FROM generate_series(0, 1) g;

-- EXISTS computes no select list, unless the rows depend on it.
SELECT EXISTS (SELECT 1 / (id - 1) FROM thousand WHERE id = 1), EXISTS (SELECT 1 / (id - 1) FROM thousand WHERE id = 0);
SELECT EXISTS (SELECT DISTINCT 1 / (g - 1) FROM generate_series(1, 2) g ORDER BY 1 LIMIT 1);
SELECT EXISTS (SELECT DISTINCT ON (id) id FROM thousand ORDER BY id, 1 / (id - 1)), EXISTS (SELECT id FROM thousand LIMIT 0);
SELECT EXISTS (SELECT pg_advisory_lock(41));
SELECT pg_advisory_unlock(41);
SELECT EXISTS (SELECT DISTINCT id / 2000 FROM thousand OFFSET 1), EXISTS (SELECT count(*) FROM thousand WHERE false), EXISTS (SELECT generate_series(1, 0));
SELECT EXISTS (SELECT missing FROM thousand);

-- Two literals that begin a UNION are text, also in an INSERT.
INSERT INTO thousand SELECT '1001' UNION SELECT '1002';
INSERT INTO thousand SELECT '1001' UNION SELECT 1002;
