CREATE TYPE vmood AS ENUM ('sad', 'fine', 'glad')
CREATE TABLE vt (k int PRIMARY KEY, a int, b varchar(5), m vmood, at timestamptz)
CREATE TABLE vu (k bigint, c int)

-- What a name meant when the view was made, it means for ever.
CREATE VIEW star AS SELECT * FROM vt
CREATE VIEW joined AS SELECT * FROM vt NATURAL FULL JOIN vu
CREATE VIEW outward AS SELECT k, (SELECT count(*) FROM vu x WHERE c < a) AS n FROM vt x
CREATE VIEW hidden AS WITH vw AS (SELECT 9 AS k) SELECT k FROM vt UNION ALL SELECT k FROM vw ORDER BY k DESC LIMIT 2
CREATE VIEW moods AS SELECT m = 'sad' AS low, b = 'sad' AS named, count(*) FROM vt WHERE m <> ALL ('{glad}') GROUP BY m = 'sad', 2
SET timezone = 'Asia/Tokyo'
CREATE VIEW recent AS SELECT k, '2024-01-01' AS since FROM vt WHERE at >= '2024-01-01' OR at = ANY ('{2020-01-01}')
SET timezone = 'UTC'
CREATE VIEW listed (n) AS VALUES (1, 'a'), (2, NULL) ORDER BY column1 DESC
CREATE VIEW series AS SELECT g, o.* FROM generate_series(1, 2) g, unnest(ARRAY[g, 5]) WITH ORDINALITY o
CREATE VIEW "Odd ""name""" AS SELECT k AS "select", 'it''s' AS "a.b", - -k AS k FROM star
CREATE VIEW tenant AS SELECT current_setting('timezone') AS zone, current_user IS NOT NULL AS known
ALTER TABLE vu ADD a int DEFAULT 0
ALTER TABLE vt ADD extra int
ALTER TABLE vt RENAME a TO c
ALTER TABLE vt RENAME k TO id
ALTER TABLE vt RENAME TO vw
ALTER TYPE vmood RENAME VALUE 'sad' TO 'blue'
ALTER TYPE vmood RENAME VALUE 'glad' TO 'sad'
ALTER VIEW hidden RENAME COLUMN k TO top
ALTER TABLE star RENAME k TO key
INSERT INTO vw VALUES (1, 5, 'sad', 'blue', '2023-12-31 16:00+00'), (2, 1, 'x', 'sad', '2019-12-31 15:00+00'), (3, NULL, NULL, 'fine', '2020-01-01 00:00+00')
INSERT INTO vu VALUES (1, 2), (4, 3)
TABLE star
TABLE joined
TABLE outward
TABLE hidden
TABLE moods
TABLE recent
TABLE listed
TABLE series
TABLE "Odd ""name"""
TABLE tenant
WITH vw AS (SELECT 1) SELECT s.key, o.n FROM star s LEFT JOIN outward o ON o.k = s.key + 1
SELECT u.k, r.since FROM vu u LEFT JOIN recent r USING (k)
SELECT key, a FROM star GROUP BY key
UPDATE vu SET c = s.a FROM star s WHERE s.key = vu.k RETURNING c
WITH gone AS (DELETE FROM vw WHERE id = 3 RETURNING id) SELECT key FROM star, gone
INSERT INTO vw (id) SELECT key + 10 FROM star

-- What views forbid
DROP VIEW star
DROP VIEW vw
DROP TABLE star
DROP VIEW absent
DROP VIEW IF EXISTS absent
ALTER VIEW vw RENAME TO other
ALTER VIEW star RENAME TO vu
ALTER TABLE star ADD z int
ALTER TABLE vw DROP c
ALTER TABLE vw ALTER c TYPE int
DROP TABLE vu
CREATE INDEX ON star (a)
CREATE TABLE star (k int)
CREATE TABLE IF NOT EXISTS star (k int)
CREATE TYPE star AS ENUM ('a')
CREATE VIEW vmood AS SELECT 1
CREATE VIEW star AS SELECT 1
CREATE OR REPLACE VIEW vu AS SELECT 1
CREATE VIEW bad AS SELECT 1, 2
CREATE VIEW bad (a, b) AS SELECT 1
CREATE VIEW bad AS SELECT absent FROM vu
CREATE OR REPLACE VIEW listed AS SELECT 1 AS n
CREATE OR REPLACE VIEW listed AS SELECT 1 AS n, 'a' AS other
CREATE OR REPLACE VIEW listed AS SELECT 1.0 AS n, 'a' AS column2

-- As pg_dump writes a view that needs a primary key
CREATE VIEW public.grouped AS SELECT NULL::integer AS id, NULL::character varying(5) AS b, NULL::bigint AS n
CREATE OR REPLACE VIEW public.grouped AS SELECT vw.id, vw.b, count(*) AS n FROM (public.vw JOIN public.vu ON ((vu.k = vw.id))) WHERE ((vw.b)::text = ANY ((ARRAY['sad'::character varying, 'x'::character varying])::text[])) GROUP BY vw.id
TABLE grouped
ALTER TABLE vw DROP CONSTRAINT vt_pkey

-- A transaction sees its own views
BEGIN
CREATE TABLE vnew (k int)
CREATE VIEW ofnew AS SELECT n.k, s.a FROM vnew n JOIN star s ON s.key = n.k
INSERT INTO vnew VALUES (1)
TABLE ofnew
CREATE OR REPLACE VIEW listed AS SELECT 7 AS n, 'b' AS column2, true AS more
TABLE listed
SAVEPOINT s
DROP VIEW star CASCADE
ROLLBACK TO s
COMMIT
TABLE ofnew
TABLE listed

CREATE SCHEMA reports
CREATE VIEW reports.total AS SELECT count(*) FROM star
CREATE VIEW above AS TABLE reports.total
TABLE total
TABLE above
DROP SCHEMA reports
DROP SCHEMA reports CASCADE
TABLE above
DROP VIEW star, ofnew, "Odd ""name"""
