CREATE TABLE orders (account int, id int, total numeric(10,2) NOT NULL DEFAULT 0 CHECK (total >= 0), state text DEFAULT 'new', code text, tax numeric GENERATED ALWAYS AS (total / 5) STORED, PRIMARY KEY (account, id), UNIQUE (account, code))
CREATE TABLE orders (a int PRIMARY KEY)
CREATE TABLE IF NOT EXISTS orders (a int PRIMARY KEY)
CREATE TABLE twice (a int PRIMARY KEY, a int)
CREATE INDEX orders_state ON orders (lower(state)) WHERE total > 0
CREATE INDEX orders_state ON orders (state)
CREATE INDEX ON orders ((now()))
-- INSERT.
INSERT INTO orders (account, id, total, code) VALUES (1, 1, 10, 'a'), (1, 2, 20.005, NULL), (2, 1, 5, 'a'), (3, 1, DEFAULT, NULL), (1, 3, 7, NULL) RETURNING *
INSERT INTO orders (account, id) VALUES (4, 1), (1, 1)
INSERT INTO orders (account, id) VALUES (5, 1), (5, 1)
INSERT INTO orders (account, id, code) VALUES (1, 9, 'a')
INSERT INTO orders (account, id, total) VALUES (6, 1, -1)
INSERT INTO orders (account, id, total) VALUES (6, 1, NULL)
INSERT INTO orders (account) VALUES (6)
INSERT INTO orders (account, id, tax) VALUES (6, 1, 1)
INSERT INTO orders (account, id) VALUES (6)
INSERT INTO orders (account, id, id) VALUES (6, 1, 1)
INSERT INTO orders (account, nope) VALUES (6, 1)
INSERT INTO nowhere VALUES (1)
INSERT INTO orders (account, id) VALUES (1, 1), (7, 1), (7, 1) ON CONFLICT DO NOTHING RETURNING account
INSERT INTO orders AS o (account, id, total) VALUES (1, 1, 5), (8, 1, 5) ON CONFLICT (account, id) DO UPDATE SET total = o.total + excluded.total RETURNING account, total, tax
INSERT INTO orders (account, id, total) VALUES (1, 1, 1) ON CONFLICT (id, account) DO UPDATE SET total = 0 WHERE orders.total < excluded.total
INSERT INTO orders (account, id, code) VALUES (2, 5, 'a') ON CONFLICT (account, code) DO UPDATE SET state = 'again' RETURNING id, state
INSERT INTO orders (account, id) VALUES (1, 1) ON CONFLICT ON CONSTRAINT orders_pkey DO NOTHING
INSERT INTO orders (account, id) VALUES (1, 1), (1, 1) ON CONFLICT (account, id) DO UPDATE SET total = 1
INSERT INTO orders (account, id) VALUES (1, 1) ON CONFLICT (state) DO NOTHING
SELECT * FROM orders ORDER BY account, id
-- UPDATE and DELETE.
UPDATE orders SET total = total * 2, state = state || total WHERE account = 1 RETURNING id, total, state, tax
UPDATE orders SET state = DEFAULT WHERE id = 3
UPDATE orders o SET (state, code) = ('paid', 'z') WHERE o.account = 3
UPDATE orders SET total = total - 6
UPDATE orders SET total = 1 / (account - 2)
UPDATE orders SET id = id + 10 WHERE account = 1
UPDATE orders SET account = account + 100 WHERE account < 3
UPDATE orders SET account = 3, id = 1 WHERE account = 7
UPDATE orders SET code = 'same' WHERE account = 101
UPDATE orders SET tax = 1
UPDATE orders SET total = 1, total = 2
UPDATE orders SET total = 1 WHERE false
DELETE FROM orders WHERE account = 7 RETURNING id, 'gone' AS what
DELETE FROM orders WHERE account = 7
SELECT * FROM orders ORDER BY account, id
-- SELECT.
SELECT o.id, o.total * 2 AS doubled FROM orders AS o WHERE lower(state) = 'new' AND total > 0 ORDER BY doubled DESC, 1
SELECT orders.* FROM public.orders WHERE (account, id) = (3, 1)
SELECT account, id FROM orders WHERE (account, id) > (101, 11) ORDER BY account, id
SELECT DISTINCT account FROM orders ORDER BY account DESC
SELECT account FROM orders ORDER BY total, account LIMIT 2 OFFSET 1
SELECT account FROM orders ORDER BY account, id OFFSET 1 ROW FETCH FIRST 2 ROWS ONLY
SELECT account FROM orders ORDER BY account LIMIT ALL
SELECT account FROM orders LIMIT -1
SELECT account FROM orders ORDER BY 2
SELECT total FROM orders WHERE account = 3 FOR UPDATE
SELECT count(*), sum(total), max(state) FROM orders WHERE account = 999
SELECT account, count(*) FROM orders WHERE account = 999 GROUP BY account
SELECT account / 100 AS hundreds, count(*), round(avg(total), 1), sum(total) / count(code) FROM orders GROUP BY hundreds HAVING count(code) > 0 ORDER BY count(*) DESC, 1
SELECT count(*) FILTER (WHERE total > 5), count(DISTINCT account), string_agg(DISTINCT code, ',') FROM orders
SELECT account, id, total, count(*) FROM orders GROUP BY account, id
SELECT state, count(*) FROM orders GROUP BY account
SELECT id FROM orders WHERE count(*) > 1
SELECT sum(count(*)) FROM orders
SELECT id FROM orders WHERE total
SELECT other.id FROM orders
-- Transactions.
BEGIN
INSERT INTO orders (account, id) VALUES (20, 1), (21, 1), (22, 1)
UPDATE orders SET total = 3 WHERE account >= 21 AND account < 100
DELETE FROM orders WHERE account = 22
SELECT account, total FROM orders WHERE lower(state) = 'new' AND total > 0
ROLLBACK
SELECT count(*) FROM orders WHERE account BETWEEN 20 AND 22
BEGIN
INSERT INTO orders (account, id) VALUES (20, 1), (21, 1)
INSERT INTO orders (account, id) VALUES (20, 1)
SELECT 1
COMMIT
SELECT count(*) FROM orders WHERE account BETWEEN 20 AND 22
START TRANSACTION
DELETE FROM orders WHERE account = 3
INSERT INTO orders (account, id, code) VALUES (3, 2, 'z')
END
BEGIN READ ONLY
DELETE FROM orders
ROLLBACK
SELECT * FROM orders ORDER BY account, id
SELECT column_name::text, data_type::text, is_nullable::text, numeric_precision::int FROM information_schema.columns WHERE table_name = 'orders' ORDER BY ordinal_position
-- PostgreSQL prints the implicit casts in a predicate, and Anabranch leaves them out.
SELECT indexname::text, replace(indexdef, '(0)::numeric', '0') FROM pg_indexes WHERE tablename = 'orders'
