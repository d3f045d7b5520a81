-- A small billing application: its schema, its data and its everyday statements.

-- schema
SET timezone = 'UTC'
CREATE TABLE currencies (code text PRIMARY KEY, usd_rate numeric(12,6) NOT NULL)
CREATE TABLE charge_codes (code text PRIMARY KEY, label text NOT NULL, taxable boolean NOT NULL)
CREATE TABLE tax_rates (region text, valid_from date, rate numeric(5,4) NOT NULL, PRIMARY KEY (region, valid_from))
CREATE TABLE accounts (account_id bigint PRIMARY KEY, name text NOT NULL, closed_through date)
CREATE TABLE customers ( account_id bigint, customer_id int, name text NOT NULL, email text NOT NULL, region text NOT NULL, terms_days int NOT NULL DEFAULT 30, credit_limit_cents bigint NOT NULL, on_hold boolean NOT NULL DEFAULT false, PRIMARY KEY (account_id, customer_id), UNIQUE (account_id, email))
CREATE TABLE shipments ( account_id bigint, shipment_id int, customer_id int NOT NULL, origin text NOT NULL, destination text NOT NULL, weight_kg numeric(10,2) NOT NULL, delivered_at timestamptz, details jsonb NOT NULL DEFAULT '{}', PRIMARY KEY (account_id, shipment_id))
CREATE TABLE invoices ( account_id bigint, invoice_id int, customer_id int NOT NULL, number text NOT NULL, currency text NOT NULL, status text NOT NULL CHECK (status IN ('draft', 'open', 'paid', 'void')), issued_on date NOT NULL, due_on date NOT NULL, total_cents bigint NOT NULL DEFAULT 0, PRIMARY KEY (account_id, invoice_id), UNIQUE (account_id, number))
CREATE INDEX invoices_by_customer ON invoices (account_id, customer_id, issued_on)
CREATE TABLE invoice_lines ( account_id bigint, invoice_id int, line_no int, shipment_id int, charge_code text NOT NULL, amount_cents bigint NOT NULL, PRIMARY KEY (account_id, invoice_id, line_no))
ALTER TABLE invoice_lines ADD FOREIGN KEY (account_id, invoice_id) REFERENCES invoices ON DELETE CASCADE
CREATE TABLE payments ( account_id bigint, payment_id int, invoice_id int NOT NULL, received_on date NOT NULL, amount_cents bigint NOT NULL CHECK (amount_cents > 0), idempotency_key text NOT NULL, PRIMARY KEY (account_id, payment_id), UNIQUE (account_id, idempotency_key))
CREATE TABLE ledger_balances (account_id bigint, book text, balance_cents bigint NOT NULL, PRIMARY KEY (account_id, book))
CREATE TABLE ledger_entries ( account_id bigint, entry_id int, book text NOT NULL, posted_on date NOT NULL, amount_cents bigint NOT NULL, PRIMARY KEY (account_id, entry_id))
CREATE TABLE counters (account_id bigint, name text, last_value int NOT NULL, PRIMARY KEY (account_id, name))
CREATE TABLE jobs ( account_id bigint, job_id int, kind text NOT NULL, state text NOT NULL DEFAULT 'ready', run_at timestamptz NOT NULL, PRIMARY KEY (account_id, job_id))
CREATE INDEX jobs_ready ON jobs (run_at) WHERE state = 'ready'
CREATE TABLE archived_jobs (account_id bigint, job_id int, kind text NOT NULL, PRIMARY KEY (account_id, job_id))

-- seed
INSERT INTO currencies VALUES ('USD', 1), ('EUR', 1.085), ('CAD', 0.7325)
INSERT INTO charge_codes VALUES ('HAUL', 'Line haul', true), ('FUEL', 'Fuel surcharge', true), ('WAIT', 'Detention', false), ('LIFT', 'Liftgate', true)
INSERT INTO tax_rates VALUES ('east', '2020-01-01', 0.05), ('east', '2024-03-01', 0.06), ('west', '2020-01-01', 0.0725)
INSERT INTO accounts SELECT n, 'Carrier ' || n, NULL FROM generate_series(1, 6) n
INSERT INTO customers (account_id, customer_id, name, email, region, terms_days, credit_limit_cents) SELECT n / 5 + 1, n % 5 + 1, 'Shipper ' || n, 'ap' || n || '@example.com', CASE WHEN n % 2 = 0 THEN 'east' ELSE 'west' END, 15 * (n % 3 + 1), 150000 + n % 4 * 100000 FROM generate_series(0, 29) n
INSERT INTO shipments SELECT n / 20 + 1, n % 20 + 1, n % 4 + 1, 'Port ' || n % 3, 'Depot ' || n % 2, 100 + n * 37 % 900, CASE WHEN n % 20 <> 19 THEN timestamptz '2024-01-01 08:00+00' + n % 20 * interval '7 days' END, jsonb_build_object('hazmat', n % 7 = 0, 'stops', jsonb_build_array('Hub ' || n % 3, 'Hub ' || n % 5)) FROM generate_series(0, 119) n
INSERT INTO invoices (account_id, invoice_id, customer_id, number, currency, status, issued_on, due_on) SELECT n / 12 + 1, n % 12 + 1, n % 4 + 1, 'INV-' || lpad((n % 12 + 1)::text, 4, '0'), CASE n % 3 WHEN 0 THEN 'USD' WHEN 1 THEN 'EUR' ELSE 'CAD' END, CASE WHEN n % 12 >= 10 THEN 'draft' ELSE 'open' END, date '2024-01-05' + n % 12 * 12, date '2024-02-04' + n % 12 * 12 FROM generate_series(0, 71) n
INSERT INTO invoice_lines SELECT n / 36 + 1, n / 3 % 12 + 1, n % 3 + 1, n / 3 % 12 + 1, CASE n % 3 WHEN 0 THEN 'HAUL' WHEN 1 THEN 'FUEL' ELSE 'WAIT' END, 5000 + n * 7919 % 60000 FROM generate_series(0, 215) n
INSERT INTO payments SELECT n / 8 + 1, n % 8 + 1, n % 8 / 2 * 2 + 1, date '2024-02-01' + n % 8 * 11, 15000 + n * 4513 % 50000, 'bank-' || n FROM generate_series(0, 47) n
INSERT INTO ledger_balances SELECT n / 2 + 1, CASE n % 2 WHEN 0 THEN 'cash' ELSE 'receivable' END, 500000 FROM generate_series(0, 11) n
INSERT INTO ledger_entries SELECT n / 10 + 1, n % 10 + 1, CASE n % 2 WHEN 0 THEN 'cash' ELSE 'receivable' END, date '2024-03-01' + n % 10 / 2 * 3, (1 - n % 2 * 2) * (1000 + n / 2 * 613 % 9000) FROM generate_series(0, 59) n
INSERT INTO counters SELECT n, 'invoice', 12 FROM generate_series(1, 6) n
INSERT INTO jobs SELECT n % 6 + 1, n / 6 + 1, CASE n % 2 WHEN 0 THEN 'email' ELSE 'edi' END, CASE WHEN n < 4 THEN 'done' ELSE 'ready' END, timestamptz '2024-06-01 00:00+00' + n * interval '1 minute' FROM generate_series(0, 23) n

-- invoice totals from their lines (correlated subquery in UPDATE)
UPDATE invoices i SET total_cents = (SELECT sum(l.amount_cents) FROM invoice_lines l WHERE l.account_id = i.account_id AND l.invoice_id = i.invoice_id)

-- one page of invoices (keyset)
SELECT number, status, total_cents FROM invoices WHERE account_id = 2 AND (issued_on, invoice_id) < (date '2024-04-01', 99) ORDER BY issued_on DESC, invoice_id DESC LIMIT 3

-- invoice with its customer and lines (join in one account)
SELECT i.number, c.name, l.line_no, l.amount_cents FROM invoices i JOIN customers c USING (account_id, customer_id) JOIN invoice_lines l USING (account_id, invoice_id) WHERE i.account_id = 2 AND i.invoice_id = 3 ORDER BY l.line_no

-- printed lines with labels (join to a lookup table)
SELECT l.line_no, k.label, l.amount_cents FROM invoice_lines l JOIN charge_codes k ON k.code = l.charge_code WHERE l.account_id = 2 AND l.invoice_id = 3 ORDER BY l.line_no

-- invoice as one document for the API (correlated jsonb_agg with ORDER BY)
SELECT jsonb_build_object('number', i.number, 'lines', ( SELECT jsonb_agg(jsonb_build_object('code', l.charge_code, 'cents', l.amount_cents) ORDER BY l.line_no) FROM invoice_lines l WHERE l.account_id = i.account_id AND l.invoice_id = i.invoice_id)) FROM invoices i WHERE i.account_id = 2 AND i.invoice_id = 3

-- customer statement (UNION ALL, join, window)
SELECT day, what, cents, sum(cents) OVER (ORDER BY day, what) AS balance FROM ( SELECT issued_on AS day, number AS what, total_cents AS cents FROM invoices WHERE account_id = 1 AND customer_id = 1 AND status <> 'draft' UNION ALL SELECT p.received_on, 'Payment ' || p.payment_id, -p.amount_cents FROM payments p JOIN invoices i USING (account_id, invoice_id) WHERE i.account_id = 1 AND i.customer_id = 1) activity ORDER BY day, what

-- aging report net of payments (LEFT JOIN to a grouped subquery)
SELECT c.name, sum(i.total_cents - coalesce(p.paid, 0)) FILTER (WHERE date '2024-06-01' - i.due_on <= 30) AS up_to_30, sum(i.total_cents - coalesce(p.paid, 0)) FILTER (WHERE date '2024-06-01' - i.due_on BETWEEN 31 AND 60) AS up_to_60, sum(i.total_cents - coalesce(p.paid, 0)) FILTER (WHERE date '2024-06-01' - i.due_on > 60) AS older FROM invoices i JOIN customers c USING (account_id, customer_id) LEFT JOIN (SELECT account_id, invoice_id, sum(amount_cents) AS paid FROM payments GROUP BY 1, 2) p USING (account_id, invoice_id) WHERE i.account_id = 3 AND i.status = 'open' GROUP BY c.name ORDER BY c.name

-- billed per month, all accounts (one table)
SELECT to_char(issued_on, 'YYYY-MM') AS month, count(*), sum(total_cents) FROM invoices WHERE status <> 'draft' GROUP BY 1 ORDER BY 1

-- revenue in dollars, all accounts (co-located join and a lookup table)
SELECT a.name, round(sum(i.total_cents * x.usd_rate) / 100, 2) AS usd FROM accounts a JOIN invoices i USING (account_id) JOIN currencies x ON x.code = i.currency GROUP BY a.name ORDER BY usd DESC, a.name

-- delivered but never billed (NOT EXISTS)
SELECT s.shipment_id FROM shipments s WHERE s.account_id = 4 AND s.delivered_at IS NOT NULL AND NOT EXISTS (SELECT 1 FROM invoice_lines l WHERE l.account_id = s.account_id AND l.shipment_id = s.shipment_id) ORDER BY 1

-- customers to chase (IN with a subquery)
SELECT name, email FROM customers WHERE account_id = 1 AND customer_id IN (SELECT customer_id FROM invoices WHERE account_id = 1 AND status = 'open' AND due_on < '2024-03-01') ORDER BY name

-- tax at the rate of the day of issue (LATERAL over a lookup table)
SELECT i.number, t.rate, round(i.total_cents * t.rate) AS tax_cents FROM invoices i JOIN customers c USING (account_id, customer_id) CROSS JOIN LATERAL (SELECT rate FROM tax_rates r WHERE r.region = c.region AND r.valid_from <= i.issued_on ORDER BY valid_from DESC LIMIT 1) t WHERE i.account_id = 1 AND i.customer_id = 1 ORDER BY i.number

-- running balance (window)
SELECT entry_id, amount_cents, sum(amount_cents) OVER (PARTITION BY book ORDER BY posted_on, entry_id) FROM ledger_entries WHERE account_id = 5 ORDER BY entry_id

-- two largest invoices of each account (row_number)
SELECT account_id, number, total_cents FROM ( SELECT account_id, number, total_cents, row_number() OVER (PARTITION BY account_id ORDER BY total_cents DESC, invoice_id) AS place FROM invoices) ranked WHERE place <= 2 ORDER BY account_id, place

-- latest invoice of each customer (DISTINCT ON)
SELECT DISTINCT ON (customer_id) customer_id, number FROM invoices WHERE account_id = 6 ORDER BY customer_id, issued_on DESC

-- charges with subtotals (ROLLUP)
SELECT charge_code, sum(amount_cents) FROM invoice_lines WHERE account_id = 1 GROUP BY ROLLUP (charge_code) ORDER BY charge_code NULLS LAST

-- invoice numbers for a reminder (ordered string_agg)
SELECT customer_id, string_agg(number, ', ' ORDER BY number) FROM invoices WHERE account_id = 1 AND status = 'open' GROUP BY 1 ORDER BY 1

-- median weight on each lane (percentile_cont)
SELECT origin, destination, percentile_cont(0.5) WITHIN GROUP (ORDER BY weight_kg) FROM shipments GROUP BY 1, 2 ORDER BY 1, 2

-- hazardous shipments (jsonb)
SELECT shipment_id, details #>> '{stops,1}' FROM shipments WHERE account_id = 1 AND details @> '{"hazmat": true}' ORDER BY 1

-- issue an invoice with a gapless number (transaction, RETURNING)
BEGIN
UPDATE counters SET last_value = last_value + 1 WHERE account_id = 1 AND name = 'invoice' RETURNING last_value
INSERT INTO invoices SELECT account_id, last_value, 1, 'INV-' || lpad(last_value::text, 4, '0'), 'USD', 'open', date '2024-06-01', date '2024-07-01', 42000 FROM counters WHERE account_id = 1 AND name = 'invoice' RETURNING number
INSERT INTO invoice_lines VALUES (1, 13, 1, 13, 'HAUL', 42000)
COMMIT

-- a payment that arrives twice (ON CONFLICT)
INSERT INTO payments VALUES (1, 100, 2, '2024-06-02', 9900, 'hook-77') ON CONFLICT (account_id, idempotency_key) DO NOTHING RETURNING payment_id
INSERT INTO payments VALUES (1, 101, 2, '2024-06-02', 9900, 'hook-77') ON CONFLICT (account_id, idempotency_key) DO NOTHING RETURNING payment_id

-- month-end close: mark what is paid (UPDATE ... FROM)
UPDATE invoices i SET status = 'paid' FROM (SELECT account_id, invoice_id, sum(amount_cents) AS paid FROM payments GROUP BY 1, 2) p WHERE p.account_id = i.account_id AND p.invoice_id = i.invoice_id AND p.paid >= i.total_cents AND i.status = 'open'
SELECT status, count(*) FROM invoices GROUP BY 1 ORDER BY 1

-- month-end close: late fees (INSERT ... SELECT with a join)
INSERT INTO invoice_lines SELECT i.account_id, i.invoice_id, 90, NULL, 'WAIT', c.terms_days * 100 FROM invoices i JOIN customers c USING (account_id, customer_id) WHERE i.account_id = 2 AND i.status = 'open' AND i.due_on < '2024-03-15'
SELECT invoice_id, amount_cents FROM invoice_lines WHERE line_no = 90 ORDER BY account_id, invoice_id

-- new terms from a spreadsheet (UPDATE ... FROM VALUES)
UPDATE customers c SET terms_days = v.days FROM (VALUES (1, 10), (2, 60)) v (customer_id, days) WHERE c.account_id = 3 AND c.customer_id = v.customer_id
SELECT customer_id, terms_days FROM customers WHERE account_id = 3 ORDER BY 1

-- discard the lines of drafts (DELETE ... USING)
DELETE FROM invoice_lines l USING invoices i WHERE i.account_id = l.account_id AND i.invoice_id = l.invoice_id AND i.account_id = 6 AND i.status = 'draft'
SELECT count(*) FROM invoice_lines WHERE account_id = 6

-- take a job in two statements (FOR UPDATE SKIP LOCKED)
BEGIN
SELECT account_id, job_id FROM jobs WHERE state = 'ready' ORDER BY run_at LIMIT 1 FOR UPDATE SKIP LOCKED
UPDATE jobs SET state = 'running' WHERE account_id = 5 AND job_id = 1
COMMIT

-- take jobs in one statement (UPDATE ... WHERE key IN (... SKIP LOCKED))
UPDATE jobs SET state = 'running' WHERE (account_id, job_id) IN ( SELECT account_id, job_id FROM jobs WHERE state = 'ready' ORDER BY run_at LIMIT 3 FOR UPDATE SKIP LOCKED)
SELECT account_id, job_id FROM jobs WHERE state = 'running' ORDER BY 1, 2

-- archive finished jobs (a write inside WITH)
WITH moved AS (DELETE FROM jobs WHERE state = 'done' RETURNING account_id, job_id, kind) INSERT INTO archived_jobs SELECT * FROM moved
SELECT * FROM archived_jobs ORDER BY 1, 2

-- ledger transfer with row locks (READ COMMITTED)
BEGIN
SELECT book, balance_cents FROM ledger_balances WHERE account_id = 1 ORDER BY book FOR UPDATE
UPDATE ledger_balances SET balance_cents = balance_cents + CASE book WHEN 'cash' THEN 700 ELSE -700 END WHERE account_id = 1
COMMIT

-- trial balance at one instant (REPEATABLE READ, READ ONLY)
BEGIN ISOLATION LEVEL REPEATABLE READ, READ ONLY
SELECT sum(balance_cents) FROM ledger_balances
SELECT account_id FROM ledger_entries GROUP BY 1 HAVING sum(amount_cents) <> 0 ORDER BY 1
COMMIT

-- cash per month without gaps (generate_series of dates, LEFT JOIN)
SELECT m::date, coalesce(sum(p.amount_cents), 0) FROM generate_series(timestamp '2024-01-01', timestamp '2024-05-01', interval '1 month') m LEFT JOIN payments p ON p.account_id = 2 AND date_trunc('month', p.received_on::timestamp) = m GROUP BY m ORDER BY m

-- amount formatted for print (to_char of a number)
SELECT to_char(amount_cents / 100.0, 'FM999,999,990.00') FROM payments WHERE account_id = 1 AND payment_id = 2

-- open invoices as a view
CREATE VIEW open_invoices AS SELECT account_id, invoice_id, total_cents FROM invoices WHERE status = 'open'
SELECT count(*), sum(total_cents) FROM open_invoices WHERE account_id = 1

-- ledger transfer (REPEATABLE READ)
BEGIN ISOLATION LEVEL REPEATABLE READ
SELECT sum(balance_cents) FROM ledger_balances WHERE account_id = 2
UPDATE ledger_balances SET balance_cents = balance_cents + CASE book WHEN 'cash' THEN 800 ELSE -800 END WHERE account_id = 2
COMMIT

-- lines go with their invoice
DELETE FROM invoices WHERE account_id = 5 AND status = 'draft'
SELECT count(*) FROM invoice_lines WHERE account_id = 5
