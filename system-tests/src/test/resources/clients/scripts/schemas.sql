CREATE SCHEMA audit;
CREATE SCHEMA audit;
CREATE SCHEMA IF NOT EXISTS audit;
CREATE SCHEMA IF NOT EXISTS public;
CREATE SCHEMA pg_mine;
CREATE TABLE nowhere.trail (id int PRIMARY KEY);
CREATE TABLE audit.trail (id serial PRIMARY KEY, note text);
CREATE TABLE IF NOT EXISTS audit.trail (id serial PRIMARY KEY);
CREATE INDEX ON audit.trail (note);
CREATE INDEX ON audit.trail (id varchar_pattern_ops);
ALTER INDEX trail_note_idx RENAME TO by_note;
ALTER INDEX audit.trail_note_idx RENAME TO by_note;
COMMENT ON TABLE audit.trail IS 'kept apart';
INSERT INTO audit.trail (note) VALUES ('a'), ('b') RETURNING *;
UPDATE audit.trail SET note = 'c' WHERE trail.id = 2;
COPY audit.trail (note) FROM STDIN;
d
\.
SELECT * FROM audit.trail ORDER BY id;
SELECT * FROM trail;
SELECT * FROM public.trail;
DROP TABLE trail;
\d audit.trail
\dt trail
\dt audit.*
SELECT table_schema, column_name, column_default FROM information_schema.columns WHERE table_name = 'trail' ORDER BY 2;
SELECT schemaname, indexdef FROM pg_indexes WHERE tablename = 'trail' ORDER BY 2;
SELECT to_regclass('trail'), to_regclass('audit.trail'), pg_get_serial_sequence('audit.trail', 'id'), obj_description('audit.trail'::regclass);
SELECT relnamespace::regnamespace::text FROM pg_class WHERE relname = 'by_note';
DELETE FROM audit.trail;
DROP SCHEMA audit;
DROP SCHEMA audit CASCADE;
DROP SCHEMA audit;
DROP SCHEMA IF EXISTS audit;
BEGIN;
CREATE SCHEMA brief;
CREATE TABLE brief.log (id int PRIMARY KEY);
INSERT INTO brief.log VALUES (1);
SELECT * FROM brief.log;
ROLLBACK;
SELECT count(*) FROM information_schema.schemata WHERE schema_name IN ('audit', 'brief');
