-- Declaring.
SET anabranch.placement = 'single';
CREATE TABLE owners (id int PRIMARY KEY, mail varchar(9) UNIQUE, a int, b text, note text);
CREATE UNIQUE INDEX owners_ba ON owners (b DESC, a);
CREATE TABLE bad (o int REFERENCES missing);
CREATE TABLE bad (o int REFERENCES owners (missing));
CREATE TABLE bad (o text REFERENCES owners (note));
CREATE TABLE bad (o text REFERENCES owners);
CREATE TABLE bad (o int, p int, FOREIGN KEY (o, p) REFERENCES owners);
CREATE TABLE bad (o int, p int, FOREIGN KEY (o, p) REFERENCES owners (id, id));
CREATE TABLE bad (o int REFERENCES owners_ba);
CREATE TABLE bad (o int REFERENCES bad);
CREATE TABLE bad (o int REFERENCES owners MATCH PARTIAL);
CREATE TABLE bad (o int REFERENCES owners NOT DEFERRABLE INITIALLY DEFERRED);
CREATE TABLE bad (o int REFERENCES owners ON DELETE CASCADE ON DELETE RESTRICT);
CREATE TABLE bad (p int, o int REFERENCES owners ON DELETE SET NULL (p));
CREATE TABLE bad (p int, o int GENERATED ALWAYS AS (p) STORED REFERENCES owners ON UPDATE CASCADE);
CREATE TABLE bad (o int CONSTRAINT twice REFERENCES owners CONSTRAINT twice CHECK (o > 0));
CREATE TABLE pets (
  id int PRIMARY KEY,
  keeper smallint REFERENCES owners ON UPDATE CASCADE ON DELETE CASCADE,
  mail text REFERENCES owners (mail) ON DELETE SET DEFAULT ON UPDATE SET NULL,
  a bigint, b varchar(3),
  mother int REFERENCES pets DEFERRABLE,
  CONSTRAINT pair FOREIGN KEY (a, b) REFERENCES owners (a, b) MATCH FULL ON DELETE RESTRICT INITIALLY DEFERRED
);
CREATE INDEX ON pets (keeper);
CREATE TABLE toys (pet int REFERENCES pets ON DELETE CASCADE, name text);
COMMENT ON CONSTRAINT pair ON pets IS 'both or none';
\d pets
\d toys
\d owners
SELECT conname, contype, confrelid::regclass, conindid::regclass, conkey, confkey, confupdtype, confdeltype, confmatchtype, condeferrable, condeferred, convalidated, obj_description(oid, 'pg_constraint') FROM pg_constraint WHERE conrelid = 'pets'::regclass AND confrelid <> 0 ORDER BY conname;
SELECT constraint_name, unique_constraint_name, match_option, update_rule, delete_rule FROM information_schema.referential_constraints ORDER BY 1;
SELECT constraint_name, constraint_type, is_deferrable, initially_deferred FROM information_schema.table_constraints WHERE constraint_type = 'FOREIGN KEY' ORDER BY 1;
SELECT constraint_name, column_name, ordinal_position, position_in_unique_constraint FROM information_schema.key_column_usage WHERE table_name IN ('pets', 'toys') ORDER BY 1, 2;
SELECT constraint_name, table_name, column_name FROM information_schema.constraint_column_usage WHERE constraint_name IN ('pair', 'toys_pet_fkey') ORDER BY 1, 3;

-- Checking.
ALTER TABLE pets ALTER mail SET DEFAULT 'none';
\set VERBOSITY default
INSERT INTO owners VALUES (1, 'one', 1, 'x'), (2, 'two', 2, 'y'), (3, 'none', NULL, NULL);
INSERT INTO pets (id, keeper) VALUES (1, 9);
INSERT INTO pets (id, mail) VALUES (1, 'a text that is too long');
INSERT INTO pets (id, a) VALUES (1, 1);
INSERT INTO pets (id, a, b) VALUES (1, 1, 'y');
INSERT INTO pets VALUES (1, 1, 'two', 2, 'y', 2), (2, 1, 'one', NULL, NULL, 2), (3, 2, 'one', NULL, NULL, NULL);
INSERT INTO toys VALUES (1, 'ball'), (1, 'ball'), (3, 'rope'), (NULL, 'stick');
DELETE FROM pets WHERE id = 2;
UPDATE owners SET a = 5 WHERE id = 2;
\set VERBOSITY sqlstate
UPDATE pets SET mother = 7;
INSERT INTO pets (id) VALUES (3) ON CONFLICT (id) DO UPDATE SET keeper = 8;

-- Acting.
UPDATE owners SET id = 100000 WHERE id = 1;
BEGIN;
UPDATE owners SET id = id + 10, mail = nullif(mail, 'two');
SELECT * FROM pets ORDER BY id;
DELETE FROM owners WHERE id = 11 RETURNING id;
SELECT * FROM pets ORDER BY id;
SELECT * FROM toys ORDER BY name;
DELETE FROM owners WHERE mail = 'none';
ROLLBACK;

-- Deferring.
SET CONSTRAINTS ALL DEFERRED;
BEGIN;
INSERT INTO pets (id, a, b) VALUES (4, 4, 'z');
INSERT INTO owners VALUES (4, 'four', 4, 'z');
COMMIT;
BEGIN;
INSERT INTO pets (id, a, b) VALUES (5, 5, 'z');
COMMIT;
BEGIN;
DELETE FROM owners WHERE id = 4;
ROLLBACK;
BEGIN;
SET CONSTRAINTS missing DEFERRED;
ROLLBACK;
BEGIN;
SET CONSTRAINTS pets_pkey, pets_keeper_fkey IMMEDIATE;
SET CONSTRAINTS pets_keeper_fkey DEFERRED;
ROLLBACK;
BEGIN;
SET CONSTRAINTS pets_mother_fkey DEFERRED;
UPDATE pets SET mother = 6 WHERE id = 4;
SAVEPOINT s;
INSERT INTO pets (id) VALUES (6);
SET CONSTRAINTS ALL IMMEDIATE;
UPDATE pets SET mother = 7 WHERE id = 3;
ROLLBACK TO s;
SET CONSTRAINTS ALL IMMEDIATE;
ROLLBACK TO s;
INSERT INTO toys VALUES (4, 'bone');
COMMIT;
CREATE TABLE bowls (pet int DEFAULT 3 REFERENCES pets ON DELETE SET DEFAULT INITIALLY DEFERRED);
INSERT INTO bowls VALUES (3);
BEGIN;
DELETE FROM pets WHERE id = 3;
ROLLBACK;
DELETE FROM bowls;
DROP TABLE bowls;

-- A statement is checked at its end, however it is carried out.
WITH gone AS (DELETE FROM owners WHERE id = 4) SELECT 1;
WITH toy AS (INSERT INTO toys VALUES (7, 'early') RETURNING pet) INSERT INTO pets (id) SELECT pet FROM toy;
CREATE TABLE chain (id int PRIMARY KEY, next int REFERENCES chain ON DELETE CASCADE ON UPDATE CASCADE);
CREATE INDEX ON chain (next);
INSERT INTO chain SELECT g, g + 1 FROM generate_series(1, 3000) g;
INSERT INTO chain SELECT g, nullif(g + 1, 3001) FROM generate_series(1, 3000) g;
UPDATE chain SET id = -id;
DELETE FROM chain c USING owners o WHERE o.id = 1 AND c.id BETWEEN -1000 AND -100;
SELECT count(*), min(next), max(next) FROM chain;
DELETE FROM chain WHERE next IS NULL;
SELECT count(*) FROM chain;
COPY chain FROM STDIN;
1	2
2	3
\.
COPY chain FROM STDIN;
1	2
2	1
\.
TRUNCATE owners;
TRUNCATE owners, pets;
TRUNCATE chain;
TRUNCATE owners CASCADE;
SELECT count(*) FROM toys;

-- Keys and their first rows in one transaction.
INSERT INTO owners (id) VALUES (1);
BEGIN;
CREATE TABLE kinds (id int PRIMARY KEY, keeper int REFERENCES owners INITIALLY DEFERRED, above int REFERENCES kinds);
INSERT INTO kinds VALUES (1, 2, NULL);
COMMIT;
BEGIN;
CREATE TABLE kinds (id int PRIMARY KEY, keeper int REFERENCES owners, above int REFERENCES kinds);
INSERT INTO kinds VALUES (1, 1, 2), (2, 1, NULL);
COMMIT;
DELETE FROM owners;
TRUNCATE owners CASCADE;

-- Changing and dropping.
ALTER TABLE pets ALTER mail DROP DEFAULT;
DROP TABLE owners;
DROP INDEX owners_ba;
ALTER TABLE owners DROP mail;
ALTER TABLE owners DROP CONSTRAINT owners_pkey;
ALTER TABLE owners ALTER id TYPE text;
ALTER TABLE pets ALTER keeper TYPE text;
ALTER TABLE owners ALTER id TYPE bigint;
ALTER TABLE pets ALTER CONSTRAINT pets_pkey DEFERRABLE;
ALTER TABLE pets ALTER CONSTRAINT pair NOT DEFERRABLE;
ALTER TABLE pets RENAME CONSTRAINT pair TO pets_pkey;
ALTER TABLE pets RENAME CONSTRAINT pair TO couple;
ALTER TABLE owners RENAME a TO first;
ALTER TABLE owners DROP mail CASCADE;
ALTER TABLE pets DROP mother;
ALTER TABLE pets ADD FOREIGN KEY (b, a) REFERENCES owners (b, first) ON DELETE SET NULL (b) NOT VALID;
\d pets
DROP TABLE owners CASCADE;
\d pets
DROP TABLE pets, toys, chain, kinds;

-- From shard key to shard key.
RESET anabranch.placement;
CREATE TABLE tenants (id bigint PRIMARY KEY);
CREATE TABLE bills (tenant int REFERENCES tenants ON DELETE CASCADE, id int, PRIMARY KEY (tenant, id));
CREATE TABLE items (tenant int, id int, bill int, PRIMARY KEY (tenant, id),
  FOREIGN KEY (tenant, bill) REFERENCES bills ON UPDATE CASCADE ON DELETE SET NULL (bill) DEFERRABLE);
INSERT INTO tenants SELECT generate_series(1, 9);
INSERT INTO bills SELECT g % 9 + 1, g FROM generate_series(1, 90) g;
INSERT INTO items SELECT tenant, id * 2 + g, id FROM bills, generate_series(0, 1) g;
UPDATE items SET tenant = tenant % 9 + 1;
UPDATE bills SET id = -id;
DELETE FROM tenants WHERE id < 5;
SELECT count(*), count(bill), sum(bill) FROM items;
UPDATE tenants SET id = id + 100;
BEGIN;
SET CONSTRAINTS ALL DEFERRED;
UPDATE items SET bill = 0;
INSERT INTO bills SELECT id, 0 FROM tenants;
COMMIT;
SELECT count(*), sum(id) FROM bills;
TRUNCATE tenants CASCADE;
VACUUM (ANALYZE, SKIP_LOCKED false) tenants, bills (id);
ANALYZE missing;
ANALYZE bills (missing);
BEGIN;
ANALYZE bills;
VACUUM;
ROLLBACK;
DROP TABLE tenants, bills, items;

-- An equal value that is written in another way sets off actions too.
SET anabranch.placement = 'single';
CREATE TABLE rates (k int, n numeric, span interval, v int, UNIQUE (k, n), UNIQUE (k, span));
CREATE TABLE rated (k int, n numeric, span interval, FOREIGN KEY (k, n) REFERENCES rates (k, n) ON UPDATE CASCADE, FOREIGN KEY (k, span) REFERENCES rates (k, span) ON UPDATE SET NULL);
INSERT INTO rates VALUES (1, 1.5, '1 mon');
INSERT INTO rated VALUES (1, 1.50, '30 days');
UPDATE rates SET n = n, span = span, v = 1;
SELECT * FROM rated;
UPDATE rates SET n = 1.500;
SELECT * FROM rated;
UPDATE rates SET span = '30 days';
SELECT * FROM rated;
TRUNCATE rated, rates;
DROP TABLE rated, rates;
-- RESTRICT looks for children when the whole statement has ended.
CREATE TABLE kept (id int PRIMARY KEY);
CREATE TABLE keeps (id int PRIMARY KEY REFERENCES kept ON DELETE RESTRICT ON UPDATE RESTRICT DEFERRABLE);
INSERT INTO kept SELECT generate_series(1, 15000);
WITH gone AS (DELETE FROM kept WHERE id = 1 RETURNING id), back AS (INSERT INTO kept TABLE gone RETURNING id) INSERT INTO keeps TABLE back;
WITH gone AS (DELETE FROM kept RETURNING id), back AS (INSERT INTO kept TABLE gone RETURNING id) INSERT INTO keeps SELECT max(id) FROM back;
WITH gone AS (UPDATE kept SET id = -id WHERE id = 2 RETURNING id), back AS (INSERT INTO kept SELECT -id FROM gone RETURNING id) INSERT INTO keeps TABLE back;
BEGIN;
SET CONSTRAINTS ALL DEFERRED;
WITH gone AS (DELETE FROM kept WHERE id = 3 RETURNING id) INSERT INTO keeps TABLE gone;
ROLLBACK;
BEGIN;
WITH gone AS (DELETE FROM kept WHERE id < 5 RETURNING id), back AS (INSERT INTO kept TABLE gone RETURNING id) INSERT INTO keeps SELECT id + 10 FROM back;
INSERT INTO keeps VALUES (4);
COMMIT;
SELECT * FROM keeps ORDER BY id;
TRUNCATE keeps, kept;
DROP TABLE keeps, kept;
