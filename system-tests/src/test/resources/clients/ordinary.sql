-- An application's database as it grows in PostgreSQL, to be dumped from there.
CREATE ROLE reader;
CREATE EXTENSION pgcrypto;
CREATE EXTENSION "uuid-ossp";
CREATE SCHEMA audit;
COMMENT ON SCHEMA audit IS 'who did what';
CREATE TYPE state AS ENUM ('draft', 'sent', 'paid');
CREATE DOMAIN email AS varchar(80) CHECK (VALUE LIKE '%@%');
CREATE SEQUENCE numbers START 1000 INCREMENT 10;
COMMENT ON SEQUENCE numbers IS 'printed on bills';
CREATE TABLE people (
  id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
  token uuid NOT NULL DEFAULT uuid_generate_v4(),
  address email NOT NULL,
  kind varchar(8) DEFAULT 'person' CHECK (kind IN ('person', 'firm')),
  tags text[] DEFAULT '{}',
  profile json,
  seen_from inet,
  joined timestamptz DEFAULT now()
) WITH (autovacuum_vacuum_scale_factor = 0.01);
ALTER TABLE people RENAME TO customers;
CREATE UNIQUE INDEX ON customers (lower(address));
CREATE INDEX ON customers (kind varchar_pattern_ops) INCLUDE (joined);
CREATE TABLE bills (
  number text UNIQUE DEFAULT 'B-' || nextval('numbers'),
  id bigserial PRIMARY KEY,
  customer int NOT NULL REFERENCES customers ON DELETE CASCADE,
  replaces bigint REFERENCES bills DEFERRABLE INITIALLY DEFERRED,
  state state NOT NULL DEFAULT 'draft',
  net numeric(12, 2) CHECK (net >= 0),
  tax numeric GENERATED ALWAYS AS (net * 0.2) STORED,
  due date,
  UNIQUE NULLS NOT DISTINCT (customer, due)
);
CREATE INDEX open_bills ON bills (due DESC) WHERE state <> 'paid';
CREATE TABLE audit.events (at timestamp(3), what jsonb, raw bytea);
CREATE VIEW balances AS SELECT c.id, c.kind, sum(b.net) AS owed FROM customers c JOIN bills b ON b.customer = c.id GROUP BY c.id;
COMMENT ON COLUMN bills.net IS 'before tax';
ALTER TABLE bills CLUSTER ON bills_pkey, ALTER net SET STATISTICS 500, REPLICA IDENTITY FULL;
ALTER TABLE audit.events ALTER raw SET STORAGE EXTERNAL;
CREATE STATISTICS related ON customer, state FROM bills;
GRANT SELECT ON bills, balances TO reader;
ALTER DEFAULT PRIVILEGES IN SCHEMA audit GRANT SELECT ON TABLES TO reader;

INSERT INTO customers (address, tags, profile, seen_from)
  SELECT n || '@example.com', ARRAY['a b', NULL], '{"n":  1}', ('10.0.0.' || n)::inet FROM generate_series(1, 50) n;
INSERT INTO bills (customer, net, due) SELECT n % 50 + 1, n * 1.25, date '2026-01-01' + nullif(n, 1) FROM generate_series(1, 500) n;
UPDATE bills SET replaces = id + 1, state = 'paid' WHERE id < 100;
INSERT INTO audit.events SELECT '2026-01-01', '{"a": "tab\t"}', '\x00ff' FROM generate_series(1, 3);
ALTER TABLE bills ADD CONSTRAINT small CHECK (net < 100) NOT VALID;
