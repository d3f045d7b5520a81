SELECT lastval();
CREATE SEQUENCE numbers;
CREATE SEQUENCE numbers;
CREATE SEQUENCE IF NOT EXISTS numbers;
CREATE TABLE numbers (id int PRIMARY KEY);
SELECT currval('numbers');
SELECT nextval('numbers'), nextval('public.numbers'::regclass), currval('numbers'), lastval();
SELECT nextval('numbers') FROM generate_series(1, 3);
SELECT nextval('numbers') WHERE false;
SELECT setval('numbers', 1000), nextval('numbers');
SELECT setval('numbers', 2000, false), nextval('numbers');
SELECT setval('numbers', 0);
SELECT nextval('missing');
BEGIN READ ONLY;
SELECT nextval('numbers');
ROLLBACK;

CREATE SEQUENCE "By Fifty" AS integer INCREMENT 50 START 7 CACHE 10 NO CYCLE;
SELECT min(n), max(n), count(DISTINCT n) FROM (SELECT nextval('"By Fifty"') AS n FROM generate_series(1, 200)) s;
SELECT setval('"By Fifty"', 1000003), nextval('"By Fifty"');
CREATE SEQUENCE few MINVALUE 0 MAXVALUE 2;
SELECT nextval('few') FROM generate_series(1, 3);
SELECT nextval('few');
CREATE SEQUENCE bad AS text;
CREATE SEQUENCE bad INCREMENT 0;
CREATE SEQUENCE bad START 5 MAXVALUE 4;
CREATE SEQUENCE bad AS smallint MAXVALUE 40000;
CREATE SEQUENCE bad START 1 START 2;
ALTER SEQUENCE few NO MAXVALUE;
SELECT nextval('few') > 2;

-- Defaults draw from sequences, and follow their names.
CREATE TABLE tickets (id int PRIMARY KEY DEFAULT nextval('numbers'), label text DEFAULT 'T-' || lpad(nextval('"By Fifty"'::regclass)::text, 9, '0'), n int);
INSERT INTO tickets (n) VALUES (1), (2) RETURNING *;
COPY tickets (n) FROM stdin;
3
\.
ALTER SEQUENCE few RENAME TO several;
INSERT INTO tickets (id, n) SELECT nextval('numbers'), n + 3 FROM tickets WHERE n = 1;
SELECT * FROM tickets ORDER BY id;
SELECT count(DISTINCT nextval('several')) FROM tickets;
UPDATE tickets SET n = nextval('several');
SELECT count(DISTINCT n) FROM tickets;
SELECT id FROM tickets WHERE id = currval('numbers');
SELECT nextval('tickets');
DROP SEQUENCE tickets;
DROP TABLE numbers;
DROP SEQUENCE numbers;
DELETE FROM tickets;
ALTER SEQUENCE numbers RENAME TO ticket_ids;
ALTER SEQUENCE ticket_ids OWNED BY public.tickets.id;
COMMENT ON SEQUENCE ticket_ids IS 'ids';
SELECT pg_get_serial_sequence('tickets', 'id');
DROP SEQUENCE "By Fifty" CASCADE;
INSERT INTO tickets DEFAULT VALUES RETURNING id > 2004, label;
DELETE FROM tickets;
DROP TABLE tickets;
DROP SEQUENCE ticket_ids;
DROP SEQUENCE IF EXISTS ticket_ids, several;

-- A transaction can use the sequence that it creates.
BEGIN;
CREATE SEQUENCE early START 10;
CREATE TABLE drawn_early (id bigint PRIMARY KEY DEFAULT nextval('early'));
INSERT INTO drawn_early VALUES (DEFAULT), (nextval('early'));
COMMIT;
INSERT INTO drawn_early DEFAULT VALUES RETURNING id;

-- So do the sequences of columns work.
CREATE TABLE numbered (id int NOT NULL, other serial, plain int);
ALTER TABLE numbered ALTER plain ADD GENERATED ALWAYS AS IDENTITY;
ALTER TABLE numbered ALTER other ADD GENERATED ALWAYS AS IDENTITY;
ALTER TABLE numbered ALTER id ADD GENERATED ALWAYS AS IDENTITY (SEQUENCE NAME public.former_id_seq START WITH 5 INCREMENT BY 1 NO MINVALUE NO MAXVALUE CACHE 1);
CREATE SEQUENCE numbered_other_seq;
SELECT nextval('former_id_seq'), nextval(pg_get_serial_sequence('numbered', 'other'));
INSERT INTO numbered DEFAULT VALUES RETURNING *;
SELECT currval('former_id_seq'), lastval();
DISCARD SEQUENCES;
SELECT lastval();

-- setval takes no value for itself, and keeps the step.
CREATE SEQUENCE tens INCREMENT 10;
SELECT setval('tens', 3, false), setval('tens', 3, false), setval('tens', 1000, NULL);
SELECT nextval('tens'), nextval('tens');
ALTER SEQUENCE tens INCREMENT 5;
SELECT setval('tens', 5003, false);
ALTER SEQUENCE tens INCREMENT 10;
SELECT nextval('tens');

-- The end of bigint holds less than a block, and no value comes twice there.
CREATE SEQUENCE ending START 9223372036854775804;
SELECT nextval('ending') FROM generate_series(1, 3);
BEGIN;
CREATE SEQUENCE ended;
SELECT setval('ended', 9223372036854775807);
\set VERBOSITY sqlstate
SELECT nextval('ended');
ROLLBACK;

-- A larger step leaves its whole length free below the next value.
CREATE SEQUENCE pooled;
SELECT setval('pooled', 100);
ALTER SEQUENCE pooled INCREMENT 50;
SELECT last_value, is_called FROM pooled;
SELECT nextval('pooled') >= 150;
BEGIN;
CREATE SEQUENCE widened;
SELECT setval('widened', 100);
ALTER SEQUENCE widened INCREMENT 50;
SELECT nextval('widened');
ALTER SEQUENCE widened INCREMENT 500;
COMMIT;
SELECT last_value FROM widened;
SELECT nextval('widened');
CREATE SEQUENCE drawn;
SELECT nextval('drawn');
ALTER SEQUENCE drawn INCREMENT 50;
SELECT nextval('drawn') >= 51;

-- What a transaction drew from its new counters is known after its commit.
BEGIN;
CREATE SEQUENCE newborn START 7;
SELECT nextval('newborn');
COMMIT;
SELECT lastval();
BEGIN;
CREATE TABLE planted (id serial PRIMARY KEY);
INSERT INTO planted DEFAULT VALUES;
COMMIT;
SELECT lastval(), currval('planted_id_seq');
BEGIN;
CREATE SEQUENCE passing;
SELECT nextval('passing');
DROP SEQUENCE passing;
COMMIT;

-- lastval ends with its sequence.
SELECT lastval();
SELECT nextval('newborn');
BEGIN;
DROP SEQUENCE newborn;
SELECT lastval();
ROLLBACK;
SELECT lastval();
DROP SEQUENCE newborn;
SELECT lastval();
BEGIN;
CREATE TABLE brief (id serial PRIMARY KEY);
INSERT INTO brief DEFAULT VALUES;
SELECT lastval();
CREATE SEQUENCE briefer START 9;
SELECT nextval('briefer'), lastval();
ALTER SEQUENCE briefer START 1 MAXVALUE 8;
ROLLBACK;

-- The maximum stays at or above the current value.
CREATE SEQUENCE capped INCREMENT 10;
SELECT setval('capped', 40000);
ALTER SEQUENCE capped MAXVALUE 39999;
ALTER SEQUENCE capped AS smallint;
ALTER SEQUENCE capped INCREMENT 1 MAXVALUE 40000;
SELECT nextval('capped');
SELECT nextval('capped');
ALTER SEQUENCE capped MAXVALUE 40001;

-- An OID stands for a sequence as its name does.
CREATE SEQUENCE "By Oid";
SELECT nextval(oid), setval(oid, 70), currval(oid), nextval(oid::regclass) FROM pg_class WHERE relname = 'By Oid';
SELECT nextval(oid) FROM pg_class WHERE relname = 'planted_id_seq';
SELECT nextval(oid) FROM pg_class WHERE relname = 'planted';
SELECT nextval(NULL), nextval(to_regclass('"By Oid"'));
PREPARE draw AS SELECT nextval($1);
EXECUTE draw('"By Oid"');

SET client_min_messages = error;

-- Prisma drops a serial column's sequence after its default.
CREATE TABLE "User" (k int PRIMARY KEY, id serial);
ALTER TABLE "User" ALTER id DROP DEFAULT, ALTER id SET DATA TYPE text;
DROP SEQUENCE "User_id_seq";
DROP SEQUENCE "User_other_seq";

SELECT coalesce(pg_table_size('planted'), pg_table_size('planted'::regclass), 0) >= 0;
SELECT pg_table_size('passing');
-- RETURNING draws nothing for a row whose write fails, and no later row draws.
CREATE SEQUENCE turns;
CREATE TABLE queued (k int, id int, n bigint CHECK (n < 100), m bigint, PRIMARY KEY (k, id), UNIQUE (k, m));
INSERT INTO queued VALUES (1, 1, 0, 1), (1, 2, 0, 2), (1, 3, 0, 3);
UPDATE queued SET n = nextval('turns') + 100 RETURNING nextval('turns'), currval('turns');
SELECT currval('turns'), nextval('turns');
UPDATE queued SET n = nextval('turns'), m = 0 RETURNING nextval('turns') - n;
SELECT currval('turns'), nextval('turns');
UPDATE queued SET n = nextval('turns') + 100 * (SELECT count(*) FROM queued q WHERE q.id < queued.id) RETURNING nextval('turns');
SELECT currval('turns'), nextval('turns');
UPDATE queued SET n = n + nextval('turns') + (SELECT sum(n) FROM queued q WHERE q.id <> queued.id), m = -id RETURNING *, nextval('turns');
UPDATE queued SET id = id + 10, n = nextval('turns') + s.g FROM generate_series(1, 3) s (g) WHERE g = id RETURNING id, g, n - g - currval('turns'), nextval('turns') + g - n;
TRUNCATE queued;
DROP TABLE queued;
DROP SEQUENCE turns;
