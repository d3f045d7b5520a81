CREATE SCHEMA shop;
CREATE TYPE mood AS ENUM ('sad', 'fine', 'it''s "odd"');
CREATE DOMAIN cents AS bigint CHECK (VALUE >= 0);

-- Sharded by a column that does not lead the key. Deletes cascade on the source.
CREATE TABLE shop.tenants (id integer PRIMARY KEY, name text NOT NULL DEFAULT 'new');
CREATE TABLE shop.orders (
  id bigserial, tenant integer REFERENCES shop.tenants ON DELETE CASCADE ON UPDATE CASCADE,
  total cents NOT NULL DEFAULT 0, tax bigint GENERATED ALWAYS AS (total / 5) STORED,
  PRIMARY KEY (id, tenant)
);
CREATE INDEX ON shop.orders (tenant, total);
CREATE VIEW totals AS SELECT tenant, sum(total) FROM shop.orders GROUP BY tenant;
CREATE VIEW big_totals AS SELECT * FROM totals WHERE sum > 1000;
COMMENT ON TABLE shop.orders IS 'It''s for sale?';

CREATE TABLE "Odd ""one""?" (
  id integer PRIMARY KEY, flag boolean, small smallint, r real, d double precision, n numeric, fixed numeric(12, 3),
  "select" text, v varchar(20), c char(5), bytes bytea, u uuid, day date, clock time, stamp timestamp(3), instant timestamptz,
  span interval, address inet, j json, jb jsonb, numbers integer[], words text[], feeling mood, large text, larger bytea
);
ALTER TABLE "Odd ""one""?" ALTER large SET STORAGE EXTERNAL, ALTER larger SET STORAGE EXTERNAL;

-- Its unique values pass between rows.
CREATE TABLE seats (id integer PRIMARY KEY, place integer NOT NULL UNIQUE, CHECK (place <> 0));
CREATE TABLE tickets (code text NOT NULL UNIQUE, serial_number integer GENERATED ALWAYS AS IDENTITY, n integer);
ALTER TABLE tickets REPLICA IDENTITY USING INDEX tickets_code_key;

-- Without a key, and with equal rows.
CREATE TABLE log (kind integer, n numeric, j json, large text);
ALTER TABLE log REPLICA IDENTITY FULL, ALTER large SET STORAGE EXTERNAL;
CREATE TABLE scratch (id integer PRIMARY KEY, n integer);
ALTER TABLE scratch REPLICA IDENTITY FULL;

CREATE FUNCTION pick(n integer) RETURNS integer LANGUAGE sql AS 'SELECT floor(random() * n)::integer';
CREATE FUNCTION maybe(v anyelement) RETURNS anyelement LANGUAGE sql AS 'SELECT CASE WHEN random() < 0.85 THEN v END';
CREATE FUNCTION word() RETURNS text LANGUAGE sql AS $$
  SELECT (ARRAY['', 'NULL', E'a\tb\nc\r', E'\\N', E'\\.', 'it''s', '{?}', 'é😀', E'\b\f\013', '"q", x ', md5(random()::text)])[1 + pick(11)] $$;
CREATE FUNCTION long() RETURNS text LANGUAGE sql AS 'SELECT repeat(word() || md5(random()::text), 100 + pick(200))';

CREATE FUNCTION change() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  a integer := pick(200);
  b integer := pick(200);
BEGIN
  CASE pick(17)
  WHEN 0, 1 THEN
    INSERT INTO "Odd ""one""?" VALUES (a, maybe(a < b), maybe(a - b), maybe((ARRAY[random(), 'NaN', '-0', 1e-40])[1 + pick(4)]),
      maybe((ARRAY[random() * 10 ^ (pick(600) - 300), '-Infinity'])[1 + pick(2)]), maybe(round(random()::numeric * 1e12, pick(9))), maybe(random() * 1000),
      maybe(word()), left(word(), 20), left(word(), 5), maybe(convert_to(word(), 'UTF8')), maybe(gen_random_uuid()),
      maybe(date '0001-01-01' + pick(900000) - 40000), maybe(time '00:00' + random() * interval '1 day'), maybe(clock_timestamp()),
      maybe(CASE WHEN b < 9 THEN 'infinity' ELSE now() - random() * interval '200 years' END), maybe(make_interval(0, a - 99, 0, b - 99, 0, 0, random() * 1e5 - 5e4)),
      maybe((ARRAY['10.0.0.1', '10.1.2.3/8', '::ffff:1.2.3.4', '2001:db8::/32'])[1 + pick(4)]::inet), maybe(json_build_object('k', word(), 'k', a)),
      maybe(jsonb_build_array(word(), random(), NULL)), maybe(ARRAY[a, NULL, b]), maybe(ARRAY[word(), NULL, word()]),
      maybe((enum_range(NULL::mood))[1 + pick(3)]), maybe(long()), maybe(convert_to(long(), 'UTF8')))
    ON CONFLICT DO NOTHING;
  WHEN 2 THEN UPDATE "Odd ""one""?" SET "select" = word(), d = random() WHERE id BETWEEN a AND a + 3;
  WHEN 3 THEN UPDATE "Odd ""one""?" SET id = b WHERE id = a;
  WHEN 4 THEN UPDATE "Odd ""one""?" SET large = maybe(long()) WHERE id = a;
  WHEN 5 THEN DELETE FROM "Odd ""one""?" WHERE id = a;
  WHEN 6 THEN
    INSERT INTO shop.tenants VALUES (a / 5) ON CONFLICT (id) DO UPDATE SET name = word();
    INSERT INTO shop.orders (tenant, total) SELECT a / 5, pick(999) FROM generate_series(1, 3);
  WHEN 7 THEN UPDATE shop.orders SET total = total + 1 WHERE tenant = a / 5;
  WHEN 8 THEN DELETE FROM shop.tenants WHERE id = a;
  WHEN 9 THEN UPDATE shop.tenants SET id = b / 5 WHERE id = a / 5;
  WHEN 10 THEN
    INSERT INTO seats VALUES (a, a + 1), (b, b + 1) ON CONFLICT DO NOTHING;
    UPDATE seats SET place = -place WHERE id IN (a, b);
    UPDATE seats SET place = (SELECT -sum(place) FROM seats WHERE id IN (a, b)) + place WHERE id IN (a, b) AND a <> b;
    UPDATE seats SET place = abs(place) WHERE id = a;
  WHEN 11 THEN INSERT INTO tickets (code) VALUES (word()) ON CONFLICT (code) DO UPDATE SET n = a;
  WHEN 12 THEN UPDATE tickets SET code = word() WHERE code = (SELECT word());
  WHEN 13 THEN
    INSERT INTO log SELECT maybe(a / 20), round(1, pick(3)), maybe('{"a": 1}'::json), CASE WHEN b < 40 THEN long() WHEN b < 99 THEN word() END FROM generate_series(1, 2);
  WHEN 14 THEN UPDATE log SET kind = maybe(b / 20) WHERE ctid = (SELECT ctid FROM log ORDER BY random() LIMIT 1);
  WHEN 15 THEN DELETE FROM log WHERE ctid = (SELECT ctid FROM log ORDER BY random() LIMIT 1);
  ELSE
    IF a < 4 THEN TRUNCATE scratch; END IF;
    INSERT INTO scratch VALUES (b, a) ON CONFLICT (id) DO UPDATE SET n = a;
  END CASE;
EXCEPTION WHEN unique_violation THEN NULL;
END $$;

SELECT count(change()) FROM generate_series(1, 1000);
