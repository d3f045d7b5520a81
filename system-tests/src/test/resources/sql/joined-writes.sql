CREATE TABLE wa (id int PRIMARY KEY, v int CHECK (v < 5000), twice int GENERATED ALWAYS AS (2 * v) STORED)
CREATE TABLE wb (id int, n int, note varchar(3), PRIMARY KEY (id, n))
INSERT INTO wa SELECT g, g FROM generate_series(1, 700) g
INSERT INTO wb VALUES (1, 1), (1, 2), (2, 1), (900, 1)

UPDATE wa SET v = other.v FROM wa other WHERE other.id = 701 - wa.id
UPDATE wa SET v = v + 1 FROM wb WHERE wb.id = wa.id RETURNING wa.*, wb.id
UPDATE wa SET v = (SELECT sum(v) FROM wa b WHERE b.id < wa.id) WHERE id < 5 RETURNING *
UPDATE wa SET id = wa.id + 1000 FROM (VALUES (5, 'x'), (6, 'y')) c (id, tag) WHERE c.id = wa.id RETURNING *
UPDATE wa SET v = 8 * b.id FROM wa b WHERE b.id = wa.id
UPDATE wb SET note = wa.id || 'long' FROM wa WHERE wa.id = wb.id
UPDATE wa SET v = 0 WHERE id < 3 RETURNING id, (SELECT v FROM wa b WHERE b.id = wa.id), (SELECT min(v) FROM wa)
UPDATE wa SET v = 1 FROM wa
DELETE FROM wa USING wb WHERE wb.n + 10 = wa.id RETURNING wa.id
DELETE FROM wb WHERE NOT EXISTS (SELECT FROM wa WHERE wa.id = wb.id) RETURNING *
DELETE FROM wa WHERE id IN (SELECT id FROM wa order by id DESC LIMIT 300 FOR UPDATE SKIP LOCKED)
SELECT * FROM wa

-- No part of a statement sees what another writes
WITH u AS (UPDATE wa SET v = 77 WHERE id = 1 RETURNING *) SELECT u.v, wa.v FROM u JOIN wa USING (id)
WITH old AS (SELECT * FROM wa WHERE id = 2), u AS (UPDATE wa SET v = 78 WHERE id = 2) SELECT * FROM old
WITH old AS (SELECT * FROM wa) UPDATE wa SET v = 79 WHERE id < 3 RETURNING v, (SELECT v FROM old WHERE old.id = wa.id)
WITH i AS (INSERT INTO wa VALUES (2000, 1) ON CONFLICT DO NOTHING RETURNING id) SELECT id FROM i UNION ALL SELECT -id FROM wa WHERE id = 2000
WITH i AS (INSERT INTO wa VALUES (2000, 1) ON CONFLICT DO NOTHING RETURNING id) SELECT id FROM i UNION ALL SELECT -id FROM wa WHERE id = 2000
WITH u AS (UPDATE wa SET v = 5 WHERE id = 2001 RETURNING id) INSERT INTO wa SELECT 2001, 4 WHERE NOT EXISTS (SELECT FROM u)
WITH u AS (UPDATE wa SET v = 5 WHERE id = 2001 RETURNING id) INSERT INTO wa SELECT 2001, 4 WHERE NOT EXISTS (SELECT FROM u)
WITH d AS (DELETE FROM wa WHERE id > 20 RETURNING id), i AS (INSERT INTO wb SELECT id, 0 FROM d RETURNING n) SELECT 1 LIMIT 0
WITH d AS (DELETE FROM wa RETURNING id) SELECT 1 / (id - 20) FROM d
WITH wa AS (SELECT 3 AS id) UPDATE wa SET v = -1 FROM wa w WHERE w.id = wa.id
WITH w AS (SELECT 3000 AS id) INSERT INTO wa VALUES ((SELECT id FROM w), 1)
WITH d AS (DELETE FROM wa) SELECT * FROM d
SELECT * FROM (WITH d AS (DELETE FROM wa RETURNING id) SELECT * FROM d) s
BEGIN READ ONLY
WITH d AS (DELETE FROM wa) SELECT 1
ROLLBACK
SELECT * FROM wa
SELECT * FROM wb

-- Locks
SELECT * FROM wa JOIN wb USING (id) ORDER BY id, n LIMIT 2 FOR UPDATE
SELECT * FROM wa LEFT JOIN wb USING (id) FOR UPDATE OF wa
SELECT * FROM wa LEFT JOIN wb USING (id) FOR UPDATE
SELECT * FROM wa FOR UPDATE OF wb
SELECT id FROM wa WHERE EXISTS (SELECT FROM wb WHERE wb.id = wa.id) FOR UPDATE NOWAIT

-- A function with an effect is called for each row
SET application_name = ''
SELECT count(set_config('application_name', current_setting('application_name') || 's', false)) FROM wa WHERE id < 4
UPDATE wa SET v = 0 * length(set_config('application_name', current_setting('application_name') || 'u', false)) WHERE id < 4
DELETE FROM wa WHERE id < 4 RETURNING set_config('application_name', current_setting('application_name') || 'd', false)
DELETE FROM wa WHERE id NOT IN ((SELECT n FROM wb))

-- A table without a key, with equal rows and a NULL shard key
CREATE TABLE wc (id int, v int)
INSERT INTO wc VALUES (NULL, 4), (NULL, 4), (4, 5), (5, NULL)
UPDATE wc SET v = wc.v + wa.id FROM wa WHERE wa.id = wc.v RETURNING *
UPDATE wc SET id = wa.id FROM wa WHERE wa.id = wc.v RETURNING wc.*
SELECT * FROM wc NATURAL JOIN wc d FOR UPDATE
DELETE FROM wc USING wc d WHERE d.id = wc.v

-- Such a table shows no row id in the transaction that creates it
BEGIN
CREATE TABLE wd (id int, v int)
INSERT INTO wd VALUES (1, 2), (1, 2) RETURNING *
INSERT INTO wd SELECT * FROM wd
UPDATE wd SET v = 3 RETURNING wd.*
SELECT DISTINCT * FROM wd
SELECT count(*) FROM wd NATURAL JOIN wd other
COMMIT
SELECT * FROM wd
-- A query of WITH that nothing reads does not run, even before a write.
CREATE TABLE unread (id int PRIMARY KEY)
INSERT INTO unread VALUES (0)
WITH a AS (SELECT 1 / id FROM unread), w AS (INSERT INTO unread VALUES (1) RETURNING id) SELECT * FROM w
WITH a AS (SELECT 1 / id FROM unread), b AS (SELECT * FROM a), w AS (INSERT INTO unread VALUES (2)), c AS (SELECT * FROM b) SELECT 1
WITH a AS (SELECT 1 / id FROM unread) INSERT INTO unread VALUES (3) RETURNING (SELECT 1)
WITH a AS (SELECT pg_try_advisory_lock(7)), w AS (INSERT INTO unread VALUES (4)) SELECT 1
SELECT pg_advisory_unlock(7)
WITH a AS (SELECT id FROM unread), b AS (SELECT * FROM a), w AS (INSERT INTO unread VALUES (5)), c AS (SELECT * FROM b) SELECT * FROM c
