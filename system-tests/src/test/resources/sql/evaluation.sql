-- How often, and for which rows, an expression runs
CREATE TABLE ejobs (job int PRIMARY KEY, done int, page int, label text, tags jsonb)
CREATE TABLE esteps (job int, n int, name varchar(20), PRIMARY KEY (job, n))
CREATE SEQUENCE edrawn
INSERT INTO ejobs SELECT n, 2, 4, 'big', '["Red", "red"]' FROM generate_series(1, 30) n
INSERT INTO esteps SELECT j, n, 'step ' || n FROM generate_series(1, 2) j, generate_series(1, 6) n

-- DISTINCT keeps an aggregate's order, however its key is spelled
SELECT string_agg(DISTINCT name, ',' ORDER BY name DESC) FROM esteps
SELECT string_agg(DISTINCT s.name, ',' ORDER BY name DESC), array_agg(DISTINCT s.n ORDER BY n DESC) FROM esteps s
SELECT array_agg(DISTINCT date '2020-01-01' + n > 'Jan 3 2020' ORDER BY date '2020-01-01' + n > 'Jan 3 2020') FROM esteps

-- A function's alias is a value only where no result or column has that name
SELECT lower(tag) AS tag, count(*) FROM ejobs, jsonb_array_elements_text(tags) tag GROUP BY tag
SELECT tag, count(tag) FROM ejobs, jsonb_array_elements_text(tags) tag GROUP BY tag
SELECT n / 3 AS bucket, count(*) FROM generate_series(0, 5) bucket(n) GROUP BY bucket
SELECT count(*) FROM ejobs WHERE EXISTS (SELECT 1 FROM jsonb_array_elements_text(tags) label(v) WHERE v = label)

-- Pages and subtotals within one shard key
SELECT (SELECT name FROM esteps s WHERE s.job = j.job ORDER BY n OFFSET j.done LIMIT 1) FROM ejobs j WHERE j.job = 1
SELECT x.name FROM ejobs j, LATERAL (SELECT name FROM esteps s WHERE s.job = j.job ORDER BY n LIMIT coalesce(j.page, 2)) x WHERE j.job = 1 ORDER BY 1
SELECT s.job, s.n, (SELECT count(*) FROM esteps t WHERE t.job = s.job AND t.n <= s.n) FROM ejobs j JOIN esteps s ON s.job = j.job WHERE j.job = 1 GROUP BY ROLLUP (s.job, s.n)

-- A lateral item draws once for each row before it, and a WITH query once in all
SELECT count(DISTINCT x.token) FROM ejobs j, LATERAL (SELECT j.label, gen_random_uuid() AS token) x
SELECT count(DISTINCT x.token) FROM ejobs j LEFT JOIN LATERAL (SELECT 1 / (j.done - 2) AS unread, gen_random_uuid() AS token) x ON true
WITH drawn AS (SELECT * FROM ejobs WHERE job IN (SELECT job FROM ejobs ORDER BY random() LIMIT 1)) SELECT count(DISTINCT (SELECT d.job FROM drawn d WHERE d.done = j.done)) FROM ejobs j
WITH drawn AS (SELECT * FROM ejobs WHERE job IN (SELECT job FROM ejobs ORDER BY random() LIMIT 3)) SELECT count(DISTINCT x.job) FROM ejobs j, LATERAL (SELECT d.job FROM drawn d WHERE d.done = j.done) x
