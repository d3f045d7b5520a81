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

-- Two draws that read alike are two
SELECT count(*) FROM (SELECT job, gen_random_uuid() a, gen_random_uuid() b FROM ejobs GROUP BY 1, 2, 3) x WHERE a = b
SELECT count(*) FROM (SELECT unnest(ARRAY[gen_random_uuid()]) a, unnest(ARRAY[gen_random_uuid()]) b) x WHERE a = b
SELECT count(*) FROM (SELECT sum(random()) OVER () a, sum(random()) OVER () b FROM ejobs) x WHERE a = b

-- A branch that no row takes has no effect, and a key is drawn once
UPDATE ejobs SET page = coalesce(page, (SELECT setval('edrawn', 100))) WHERE job = 1
DELETE FROM ejobs WHERE CASE WHEN done > 2 THEN (SELECT setval('edrawn', 200)) > 0 END
CREATE TABLE ecoupons (id int PRIMARY KEY, rates numeric(5,2)[], codes varchar(2)[])
INSERT INTO ecoupons VALUES (1)
UPDATE ecoupons SET rates = NULL WHERE id = nextval('edrawn') RETURNING id
SELECT (SELECT id FROM ecoupons WHERE j.label <> 'big' AND id = j.label::int) FROM ejobs j
SELECT (SELECT max(n) FROM esteps s WHERE j.label <> 'big' AND s.job > j.label::int) FROM ejobs j

-- Values keep their own form
SELECT coalesce(rates, '{0.125}')::text, coalesce(codes, '{unknown}')::text FROM ecoupons
SELECT jsonb_each_text('{"a": null, "b": "x,y", "c": "", "d": "\"\\"}')::text
SELECT jsonb_object_agg(1e20::float8, 1)::text

-- Frames that end with their partition, and rows that spill
SELECT job, n, sum(n) OVER w, avg(n) OVER w, count(*) FILTER (WHERE n > 2) OVER w, min(name) OVER w FROM esteps WINDOW w AS (PARTITION BY job ORDER BY n ROWS BETWEEN 2 FOLLOWING AND UNBOUNDED FOLLOWING)
SELECT job, n, sum(n) OVER (ORDER BY n RANGE BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING) FROM esteps ORDER BY 1, 2
SELECT sum(rest) FROM (SELECT sum(g) OVER (ORDER BY g ROWS BETWEEN 1 PRECEDING AND UNBOUNDED FOLLOWING) AS rest FROM generate_series(1, 100000) g) s
SELECT count(*), max(length(filler)) FROM (SELECT *, row_number() OVER (PARTITION BY k) AS n FROM (SELECT g, g % 2 AS k, repeat('x', 4000) AS filler FROM generate_series(0, 12000) g ORDER BY k, g) s) w WHERE n = g / 2 + 1

-- A cascade that has more duties than it queues at once
CREATE TABLE eaccounts (account int PRIMARY KEY)
CREATE TABLE ebills (account int REFERENCES eaccounts ON DELETE CASCADE, id int, PRIMARY KEY (account, id))
CREATE TABLE eparts (account int, bill int, other int, PRIMARY KEY (account, bill), FOREIGN KEY (account, bill) REFERENCES ebills ON DELETE CASCADE, FOREIGN KEY (account, other) REFERENCES ebills ON DELETE CASCADE)
CREATE TABLE enotes (account int, bill int, other int, PRIMARY KEY (account, bill), FOREIGN KEY (account, bill) REFERENCES ebills ON DELETE CASCADE, FOREIGN KEY (account, other) REFERENCES eparts ON DELETE CASCADE)
CREATE TABLE eholds (account int, bill int, PRIMARY KEY (account, bill), FOREIGN KEY (account, bill) REFERENCES ebills)
INSERT INTO eaccounts VALUES (1)
INSERT INTO ebills SELECT 1, g FROM generate_series(1, 17000) g
INSERT INTO eparts VALUES (1, 1, 2), (1, 17000, 17000)
INSERT INTO enotes VALUES (1, 17000, 1)
INSERT INTO eholds VALUES (1, 5)
DELETE FROM eaccounts
DELETE FROM eholds
DELETE FROM eaccounts
SELECT (SELECT count(*) FROM ebills), (SELECT count(*) FROM eparts), (SELECT count(*) FROM enotes)

-- Valid forms that are easily taken for mistakes
SELECT lower(name), count(*) FROM esteps GROUP BY lower(name::text)
CREATE TABLE elog (payload json, at date)
INSERT INTO elog VALUES ('{}', NULL), ('[]', '2020-01-01')
SELECT payload::text, at FROM elog
BEGIN
CREATE TABLE enew (id int PRIMARY KEY, name text)
INSERT INTO enew SELECT id + count(*), name FROM enew GROUP BY id
ROLLBACK

-- Where its order matters, the last bill's refund is gone before the first bill's part is
CREATE TABLE erefunds (account int, bill int, part int, FOREIGN KEY (account, bill) REFERENCES ebills ON DELETE CASCADE, FOREIGN KEY (account, part) REFERENCES eparts ON DELETE SET NULL (part), PRIMARY KEY (account, bill), CHECK (part IS NOT NULL))
INSERT INTO eaccounts VALUES (1)
INSERT INTO ebills SELECT 1, g FROM generate_series(1, 14000) g
INSERT INTO eparts VALUES (1, 1, 1)
INSERT INTO erefunds VALUES (1, 14000, 1)
DELETE FROM eaccounts

-- Guards in EXISTS and in joins, and subqueries that draw only once
SELECT job FROM ejobs j WHERE EXISTS (SELECT 1 FROM ecoupons WHERE j.label <> 'big' AND id = j.label::int)
SELECT (SELECT max(n) FROM esteps s JOIN ecoupons c ON c.id = s.n WHERE j.label <> 'big' AND c.id = j.label::int) FROM ejobs j
SELECT (SELECT job FROM ejobs ORDER BY random() LIMIT 1) < ALL (ARRAY[98, 99])
WITH n AS (SELECT nextval('edrawn') x) INSERT INTO ejobs SELECT 1, x FROM n ON CONFLICT (job) DO UPDATE SET done = coalesce(ejobs.done, (SELECT x FROM n)) RETURNING done, (SELECT x FROM n)

-- A value that a form compares several times is computed once
CREATE SEQUENCE eonce
SELECT CASE nextval('eonce') WHEN 2 THEN 'b' WHEN 1 THEN 'a' END FROM generate_series(1, 3)
SELECT count(*) FROM generate_series(1, 99) WHERE CASE floor(random() * 2) WHEN 0 THEN true WHEN 1 THEN true END
SELECT count(*) FROM generate_series(1, 99) n WHERE (floor(random() * 2), n) < (1, 100) AND floor(random() * 2) * 2 - 1 >= ANY (ARRAY[0, -1])
SELECT CASE (SELECT n FROM generate_series(1, 9) n ORDER BY random() LIMIT 1) % 3 WHEN 0 THEN 1 WHEN 1 THEN 1 WHEN 2 THEN 1 END
SELECT count(*) FROM ejobs WHERE (job, 1) >= ((SELECT 0 * job FROM ejobs ORDER BY random() LIMIT 1), 0)
CREATE TABLE eclaims (id int PRIMARY KEY, n bigint)
INSERT INTO eclaims SELECT g, 0 FROM generate_series(1, 80) g ON CONFLICT (id) DO UPDATE SET n = (SELECT nextval('eonce'))
INSERT INTO eclaims VALUES (1, 0), (2, 0), (81, 0) ON CONFLICT (id) DO UPDATE SET n = (SELECT nextval('eonce')) RETURNING *, (SELECT nextval('eonce') > 0)
INSERT INTO eclaims VALUES (1, 0) ON CONFLICT (id) DO UPDATE SET n = (SELECT nextval('eonce') / 0)
INSERT INTO eclaims VALUES (1, 0) ON CONFLICT (id) DO UPDATE SET n = (SELECT nextval('eonce')) RETURNING n

-- Rows that a LIMIT or a join leaves out have no effect, and raise no error
SELECT id FROM eclaims WHERE pg_try_advisory_lock(id) ORDER BY id LIMIT 1
SELECT count(*) FROM pg_locks WHERE locktype = 'advisory'
SELECT pg_advisory_unlock_all()
CREATE TABLE elines (id int PRIMARY KEY, cents int, quantity int, doc jsonb)
INSERT INTO elines VALUES (1, 600, 3, '{"n": 1}'), (99, 0, 0, '{"n": "many"}')
CREATE VIEW epriced AS SELECT id, cents / quantity AS price, (doc ->> 'n')::int AS n FROM elines
SELECT price, p.n FROM epriced p JOIN eclaims USING (id)
SELECT sum(cost) FROM (SELECT id, price AS cost FROM epriced) p WHERE id IN (SELECT id FROM eclaims)
SELECT price FROM epriced p WHERE NOT EXISTS (SELECT 1 FROM elines l WHERE l.id = p.id AND quantity = 0)
SELECT c.id, half FROM eclaims c LEFT JOIN (SELECT id, coalesce(cents, 0) / 2.0 AS half FROM elines) l USING (id) WHERE c.id < 3
SELECT price FROM epriced LEFT JOIN eclaims USING (id)
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n * 2 FROM r) SELECT count(*) FROM (SELECT r.n, id FROM r LEFT JOIN eclaims ON id = r.n LIMIT 3) x
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n * 2 FROM r) SELECT count(*) FROM r LEFT JOIN eclaims ON id = r.n
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n * 2 FROM r) SELECT n, sum(n) OVER (ROWS UNBOUNDED PRECEDING), row_number() OVER (), lead(n) OVER () FROM r LIMIT 3

-- A second key of the table that a wide cascade deletes from is checked when that has ended
CREATE TABLE epayers (shop int, id int, PRIMARY KEY (shop, id))
CREATE TABLE edues (shop int, id int, owner int, payer int, PRIMARY KEY (shop, id), FOREIGN KEY (shop, owner) REFERENCES epayers ON DELETE CASCADE, FOREIGN KEY (shop, payer) REFERENCES epayers)
CREATE TABLE eitems (shop int, a int, b int, c int, d int, PRIMARY KEY (shop, a), FOREIGN KEY (shop, a) REFERENCES edues ON DELETE CASCADE, FOREIGN KEY (shop, b) REFERENCES edues ON DELETE CASCADE, FOREIGN KEY (shop, c) REFERENCES edues ON DELETE CASCADE, FOREIGN KEY (shop, d) REFERENCES edues ON DELETE CASCADE)
INSERT INTO epayers VALUES (1, 1), (1, 2)
INSERT INTO edues SELECT 1, g, 1, 1 FROM generate_series(1, 17000) g
INSERT INTO edues VALUES (1, 0, 2, 1)
INSERT INTO eitems VALUES (1, 0, 0, 0, 0), (1, 17000, 0, 0, 0)
DELETE FROM epayers WHERE id = 1
UPDATE edues SET payer = 2 WHERE id = 0
DELETE FROM epayers WHERE id = 1
SELECT (SELECT count(*) FROM edues), (SELECT count(*) FROM eitems)

-- SET has its effects in the order of the columns, and RETURNING sees those of its own row
UPDATE eclaims SET n = nextval('eonce') WHERE id < 9 RETURNING n = currval('eonce'), currval('eonce') - n
UPDATE elines SET quantity = currval('eonce'), cents = nextval('eonce') RETURNING cents = quantity
CREATE SEQUENCE eunused
UPDATE eclaims SET n = nextval('eonce') WHERE id < 9 RETURNING (SELECT currval('eonce') - n), nextval('eonce') - n, (SELECT lastval() - n FROM ejobs WHERE job = id)
UPDATE eclaims SET n = nextval('eonce') WHERE id < 9 RETURNING CASE WHEN id > 1 THEN currval('eonce') - n END, CASE WHEN id > 9 THEN currval('eunused') END
UPDATE eclaims SET n = nextval('eonce') WHERE id < 9 RETURNING currval('eonce') - n, (SELECT done FROM ejobs WHERE job = id FOR UPDATE)
UPDATE eclaims SET n = nextval('eonce') WHERE id < 9 RETURNING (WITH w AS (SELECT currval('eonce') - n AS c) SELECT c FROM w)
UPDATE eclaims SET n = nextval('eonce') WHERE id < 9 RETURNING (WITH w AS (SELECT lastval() - n AS c) SELECT a.c + b.c FROM w a, w b)
UPDATE eclaims SET n = nextval('eonce') WHERE id < 9 RETURNING currval(left('eonce', 5 + id)) - n, nextval('eonce') - n, currval(left('eonce', 5 + id)) - n
SELECT currval('eonce') = max(n) + 1 AS after_nextval FROM eclaims WHERE id < 9
CREATE SEQUENCE efollows
UPDATE eclaims SET n = nextval('eonce') WHERE id < 9 RETURNING currval('eonce') - n, setval('efollows', n) - currval('efollows'), lastval() - n
UPDATE eclaims SET n = nextval('eonce') WHERE id < 9 RETURNING - currval('efollows') + CASE WHEN n > 0 THEN nextval('efollows') END
SELECT DISTINCT generate_series(1, 2) + id FROM elines ORDER BY generate_series(1, 2) + elines.id

-- A cast of a constant fails only in a branch that is taken
UPDATE ejobs SET done = coalesce(1, 99999999999::int) WHERE job = 30 RETURNING CASE WHEN 'a' ~ '^[0-9]+$' THEN 'a'::text::int END
SELECT CASE WHEN job > 0 THEN 'a'::text::int END FROM ejobs

-- A recursion reads a table again in each round only if that depends on an outer row
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT job FROM r JOIN ejobs ON job - 1 = n) SELECT count(*) FROM r
SELECT g, (WITH RECURSIVE r (n) AS (SELECT 0 UNION ALL SELECT job FROM r JOIN ejobs ON job - g = n) SELECT count(*) FROM r) FROM generate_series(1, 3) g
SELECT g, (WITH RECURSIVE r (n) AS (SELECT g UNION ALL SELECT job FROM r JOIN ejobs ON job - 2 = n AND job < 9 * g) SELECT count(*) FROM r) FROM generate_series(1, 3) g

-- A cursor makes no call before its first fetch
CREATE SEQUENCE efetched
BEGIN
DECLARE plain CURSOR FOR SELECT nextval('efetched')
DECLARE sorted CURSOR FOR SELECT nextval('efetched') FROM ejobs WHERE job < 3 ORDER BY label
DECLARE keyed CURSOR FOR SELECT job, nextval('efetched') FROM ejobs WHERE job = 1
SELECT nextval('efetched')
FETCH ALL FROM keyed
FETCH ALL FROM plain
UPDATE ejobs SET job = 99 WHERE job = 2
FETCH ALL FROM sorted
ROLLBACK

-- SET DEFAULT may name a parent that a later part of the statement inserts again
CREATE TABLE eshelves (shop int, id int, PRIMARY KEY (shop, id))
CREATE TABLE ebooks (shop int, id int, shelf int DEFAULT 1, PRIMARY KEY (shop, id), FOREIGN KEY (shop, shelf) REFERENCES eshelves ON DELETE SET DEFAULT (shelf) DEFERRABLE INITIALLY DEFERRED)
INSERT INTO eshelves SELECT shop, id FROM generate_series(1, 4) shop, generate_series(1, 3) id
INSERT INTO ebooks SELECT shop, n, n % 3 + 1 FROM generate_series(1, 4) shop, generate_series(1, 6) n
WITH gone AS (DELETE FROM eshelves WHERE id < 3 RETURNING *) INSERT INTO eshelves SELECT * FROM gone WHERE id = 1
WITH gone AS (DELETE FROM eshelves WHERE id = 1 RETURNING *) INSERT INTO eshelves SELECT * FROM gone WHERE shop < 4
BEGIN
DELETE FROM eshelves USING ejobs WHERE id = job
ROLLBACK
SELECT shelf, count(*) FROM ebooks GROUP BY shelf

-- The first insert after other DDL draws once
CREATE TABLE efirsts (id serial PRIMARY KEY)
CREATE TABLE eseconds (id serial PRIMARY KEY)
INSERT INTO efirsts DEFAULT VALUES RETURNING id
BEGIN
CREATE TABLE ethirds (id int PRIMARY KEY)
COMMIT
INSERT INTO eseconds DEFAULT VALUES RETURNING id
