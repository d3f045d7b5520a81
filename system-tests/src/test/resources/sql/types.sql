CREATE TABLE kinds (id int PRIMARY KEY, b boolean, s smallint, l bigint, n numeric(8,3), u numeric, r real, f double precision, t text, v varchar(3), c char(3), y bytea, g uuid, d date, ts timestamp(3), tz timestamptz, j jsonb)
INSERT INTO kinds (id) VALUES (0)
INSERT INTO kinds VALUES (1, 'yes', -32768, 9223372036854775807, 1.23456, 1e30, 'NaN', '-Infinity', 'é😀', 'ab   ', 'a', '\x00ff', 'A0EEBC99-9C0B-4EF8-BB6D-6BB9BD380A11', '0001-01-01 BC', '2024-01-01 00:00:00.99951', '2024-06-01 12:00+05:30', '{"b": [1.0, null], "a": "x"}')
INSERT INTO kinds VALUES (2, false, 2.5, -1, -99999.999, 0.000, 1.5, 1e-7, '', 'abc', 'abc', '', '00000000-0000-0000-0000-000000000000', 'infinity', '-infinity', 'epoch', '[]')
INSERT INTO kinds (id, t, v, n, l, d, ts, tz) VALUES (3, 12, true::int, 7, 2.5::float8, timestamp '2024-05-06 23:59', date '2024-05-06', timestamp '2024-05-06 01:02')
SELECT * FROM kinds ORDER BY id
-- Values that do not fit.
INSERT INTO kinds (id, s) VALUES (9, 32768)
INSERT INTO kinds (id, s) VALUES (9, '32768')
INSERT INTO kinds (id, n) VALUES (9, 99999.9995)
INSERT INTO kinds (id, v) VALUES (9, 'abcd')
INSERT INTO kinds (id, c) VALUES (9, 1234)
INSERT INTO kinds (id, b) VALUES (9, 1)
INSERT INTO kinds (id, l) VALUES (9, '1'::text)
INSERT INTO kinds (id, d) VALUES (9, '2023-02-29')
INSERT INTO kinds (id, g) VALUES (9, 'nope')
INSERT INTO kinds (id, j) VALUES (9, '{')
INSERT INTO kinds (id, r) VALUES (9, 1e39)
UPDATE kinds SET l = l + 1
SELECT id, l FROM kinds ORDER BY id
-- Order and equality of each type.
SELECT id FROM kinds ORDER BY b, id
SELECT id FROM kinds ORDER BY u DESC, id
SELECT id FROM kinds ORDER BY r NULLS FIRST, id
SELECT id FROM kinds ORDER BY t, y, id
SELECT id FROM kinds ORDER BY g DESC NULLS LAST, id
SELECT id FROM kinds ORDER BY j, id
SELECT id FROM kinds ORDER BY ts, id
SELECT id FROM kinds WHERE c = 'a' AND v = 'ab ' AND r = 'NaN' AND j -> 'b' @> '1' AND tz = '2024-06-01 06:30'
SELECT sum(s), sum(l), sum(n), sum(r), sum(f), avg(s), avg(l), avg(n), min(t), max(v), min(c), max(d), min(tz), bool_and(b), bool_or(b), count(j) FROM kinds
SELECT sum(t) FROM kinds
-- Equal values are one key, on one shard, however they are written.
CREATE TABLE by_number (k numeric PRIMARY KEY)
INSERT INTO by_number VALUES (1.0), (10), (-0.01)
INSERT INTO by_number VALUES (1.00)
SELECT k FROM by_number WHERE k = 1
SELECT k FROM by_number WHERE k IN (10.0, -0.010)
CREATE TABLE by_char (k char(4) PRIMARY KEY)
INSERT INTO by_char VALUES ('a'), ('b ')
INSERT INTO by_char VALUES ('a  ')
SELECT k FROM by_char WHERE k = 'b'
SELECT k FROM by_char WHERE k = 'b '::text
SELECT k FROM by_char WHERE k = 'b '::varchar
SELECT k FROM by_char WHERE k = 'too long for it'
CREATE TABLE by_float (k real PRIMARY KEY)
INSERT INTO by_float VALUES (0), (0.1), ('NaN')
INSERT INTO by_float VALUES ('-0')
SELECT k FROM by_float WHERE k = 0.1
SELECT k FROM by_float WHERE k = '0.1'
SELECT k FROM by_float WHERE k > 1
CREATE TABLE by_time (k timestamp(0) PRIMARY KEY)
INSERT INTO by_time VALUES ('2024-01-01'), ('2024-01-01 00:00:00.6')
SELECT k FROM by_time WHERE k = date '2024-01-01'
SELECT k FROM by_time WHERE k = '2024-01-01 00:00:00.6'
SELECT k FROM by_time WHERE k > timestamptz '2024-01-01 01:00+01'
