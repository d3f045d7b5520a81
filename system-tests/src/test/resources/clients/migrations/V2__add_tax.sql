ALTER TABLE invoices ALTER COLUMN cents TYPE bigint;
ALTER TABLE invoices ADD COLUMN tax bigint GENERATED ALWAYS AS (cents / 5) STORED;
