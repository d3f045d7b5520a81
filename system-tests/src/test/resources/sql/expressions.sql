-- Precedence, literals and the names of result columns.
SELECT 1 + 2 * 3, (1 + 2) * 3, -2 ^ 2, 2 ^ 3 ^ 2, 7 / 2, -7 % 3, 7 / 2.0, 1 - -1
SELECT -2147483648, 2147483648, -9223372036854775808, 9223372036854775808, 1e3, .5, 5., 1.50
SELECT 2147483647 + 1
SELECT -2147483648::int
SELECT 1 / 0
SELECT 'a' || 1 + 2, 1 || 'a', 'a' || NULL, 'x' || true
SELECT NOT true = false, NOT NULL, true OR NULL, false AND NULL, true AND NULL, 1 < 2 = true
SELECT 1 = 1 IS TRUE, NULL IS NOT FALSE, NULL::boolean IS UNKNOWN, 1 ISNULL, 1 NOTNULL
SELECT 1 IS DISTINCT FROM NULL, NULL IS NOT DISTINCT FROM NULL, 1 != 2
SELECT 2 BETWEEN 1 AND 3, 2 NOT BETWEEN 3 AND 1
SELECT 1 IN (1, NULL), 2 IN (1, NULL), 2 NOT IN (1, NULL), 1 IN (1.0, 2), 'a' IN ('a', 'b')
SELECT 1 IN (1, 'x')
SELECT 'it''s', E'a\tb\\c\x41\101\u00e9', $$a'b$$, $q$x$q$
SELECT 1 AS "Mixed Case", 2 two, 3 AS select /* a /* nested */ comment */
SELECT 1::text, CAST('1' AS int), int '5', '1.5'::numeric(3,0), 'abcd'::varchar(2), 'a'::char(3), 1::float, 1::float(10)
SELECT 'a'::character varying(3), 1::double precision, '2024-01-01'::timestamp(0) without time zone, 'abc'::char
SELECT 1 AND true
SELECT true + 1
SELECT 'a'::text = 1
SELECT no_such_function(1)
SELECT no_such_column
SELECT 1::no_such_type
SELECT 1 +
-- Conditionals.
SELECT CASE WHEN false THEN 1 WHEN true THEN 2.5 END, CASE 2 WHEN 1 THEN 'a' WHEN 2 THEN 'b' ELSE 'c' END, CASE WHEN NULL THEN 1 END
SELECT CASE WHEN true THEN 1 ELSE 'a'::text END
SELECT CASE WHEN 1 THEN 1 END
SELECT coalesce(NULL, 2, 1 / 1), nullif(1, 1), nullif('a', 'b'), greatest(1, NULL, 2.5), least('b', 'a')
-- Text.
SELECT 'abc' LIKE 'a%', 'abc' NOT LIKE '_b_', 'ABC' ILIKE 'a%', 'a%' LIKE 'a#%' ESCAPE '#', 'a\b' LIKE 'a\b' ESCAPE ''
SELECT 'abc' ~ '^a.c$', 'ABC' ~* 'b', 'abc' !~ 'x', regexp_replace('a-b-c', '-(.)', '\1', 'g')
SELECT substring('hello' FROM 2 FOR 3), substring('hello' FROM 2), substring('hello' FOR 2), substring('hello', 2, 2), substring('hello' FROM 'l+')
SELECT position('l' IN 'hello')
SELECT trim('  a '), trim(BOTH 'x' FROM 'xax'), trim(LEADING FROM ' a '), trim(TRAILING 'x' FROM 'xax')
SELECT upper('é'), length('é😀'), left('hello', -1), lpad('7', 3, '0'), split_part('a,b', ',', 2), md5('a'), concat('a', 1, NULL, true)
SELECT format('%s is %L, %1$s 100%%', 'a', 'it''s'), concat_ws('-', 1, NULL, 'b'), 'a'::char(3) || 'b', 'B' < 'a'
SELECT decode('aGk=', 'base64'), encode('hi', 'hex'), convert_from('\xc3a9', 'UTF8'), pg_typeof(1.5)::text
-- Numbers.
SELECT round(2.5), round(2.5::float8), round(1234.567, -2), trunc(-1.99), ceil(1), abs(-3), mod(7, 2), 1 / 3.0, 10::numeric / 4
SELECT power(2, 10), power(2.0, 10), power(2.0, 0.5), 1.1 ^ -2, sqrt(2.0), exp(1.0), ln(10.0), log(2.0, 8.0), 5 & 3, 1 << 4, ~5
SELECT 0.1::float8 + 0.2, 1e15::float8, 1e14::float8, 0.0001::float8, 0.00001::real, 1234567::real
-- Dates and times.
SELECT date '2024-01-31' + 1, date '2024-03-01' - date '2024-02-01', date '2024-01-31' + interval '1 month', timestamp '2024-01-01' - '2023-01-01 12:00'
SELECT extract(year FROM date '2024-05-06'), extract(epoch FROM interval '1 day 1 second'), extract('dow' FROM timestamp '2024-05-06'), date_trunc('week', timestamp '2024-05-08 10:00')
SELECT interval '1' day, interval '1 day', interval '90 minutes' * 2, -interval '1 day', age(timestamp '2024-03-01', timestamp '2023-01-31')
SELECT timestamp '2024-07-01 12:00' AT TIME ZONE 'Europe/Paris', timestamptz '2024-07-01 12:00+00' AT TIME ZONE 'Asia/Tokyo'
SELECT to_char(timestamp '2024-05-06 07:08:09', 'YYYY/MM/DD HH24:MI'), to_date('06.05.2024', 'DD.MM.YYYY'), to_timestamp('20240506 0708', 'YYYYMMDD HH24MI'), make_timestamp(2024, 1, 2, 3, 4, 5.5)
SELECT date_bin('15 minutes', timestamp '2024-05-06 07:08:09', timestamp '2001-01-01')
SELECT now() = current_timestamp, current_date = now()::date, localtimestamp = now()::timestamp, random() < 1, gen_random_uuid() <> gen_random_uuid()
SET TIME ZONE 'America/Los_Angeles'
SELECT timestamptz '2024-07-01 12:00', timestamptz '2024-01-01 00:00+00'::date, date_trunc('day', timestamptz '2024-07-01 03:00+00')
SET TIME ZONE 'UTC'
-- jsonb.
SELECT '{"a":{"b":[1,2]}}'::jsonb -> 'a' -> 'b' ->> 1, '{"a":{"b":[1,2]}}'::jsonb #>> '{a,b,0}', '{"a":1,"b":2}'::jsonb - 'a', '[1]'::jsonb || '2'
SELECT '{"a":1,"b":2}'::jsonb @> '{"a":1.0}', '{"a":1}'::jsonb ? 'a', ('{"a":"7"}'::jsonb ->> 'a')::int, ('{"a":7}'::jsonb -> 'a')::int
SELECT jsonb_build_object('a', 1, 'b', NULL, 'c', 'x'), jsonb_set('{"a":1}', '{b}', '[2]'), to_jsonb('a'::text), jsonb_typeof('1')
-- A list after IN takes a type in common with the value, and an array does not.
SELECT 'a'::char(3) IN ('a '::text, 'b'), 'a'::char(3) IN ('a '::text), 'a'::char(3) = ANY (ARRAY['a '::text, 'b'])
SELECT 'a '::varchar IN ('a'::char(2), 'b'), 'a '::varchar IN ('a'::char(2)), 'a '::varchar = ANY (ARRAY['a', 'b']::char(2)[])
SELECT 0.1::real IN (0.1, 0.2), 0.1::real IN (0.1), 0.1::real = ANY (ARRAY[0.1, 0.2])
SELECT 0.01 IN (0.01, 0.5::real), 2147483647 IN (2147483647, 0.5::real), 0.5 IN (0.01, 0.5::real)
-- Escapes in templates, and the casts to the catalogs' types.
SELECT to_char(date '2021-01-03', '\"YYYY\"'), to_char(date '2021-01-03', '"a\"b\\c\d"MM'), to_char(date '2021-01-03', 'MM"DD'), to_char(date '2021-01-03', 'MM\DD\\"YY\'), to_char(date '2021-01-03', '"DD\')
SELECT to_date('"2021"03', '\"YYYY\"MM'), to_date('a"b2021', '"a\"b"YYYY'), to_date('2021 03', '\"YYYY\"MM'), to_date('2021 03', 'YYYY" MM')
SELECT (-1)::oid::text, '-2147483648'::oid::text, 4294967295::oid::text, (-2)::smallint::oid::text, NULL::oid::text, ' 7 '::text::oid::text
SELECT 4294967296::oid::text
SELECT (-1)::bigint::oid::text
SELECT '-2147483649'::oid::text
SELECT repeat('x', 70)::name::text, repeat('é', 40)::name::text, 'short'::name::text
SELECT to_char(v, '9') FROM (VALUES (0), (0.004), (-0.004), (0.5), (-0.05), (7), (-12.345), (999.995), (1200.10), (-1234567)) n (v) ORDER BY v
SELECT to_char(v, '999') FROM (VALUES (0), (0.004), (-0.004), (0.5), (-0.05), (7), (-12.345), (999.995), (1200.10), (-1234567)) n (v) ORDER BY v
SELECT to_char(v, '0999') FROM (VALUES (0), (0.004), (-0.004), (0.5), (-0.05), (7), (-12.345), (999.995), (1200.10), (-1234567)) n (v) ORDER BY v
SELECT to_char(v, '90,999') FROM (VALUES (0), (0.004), (-0.004), (0.5), (-0.05), (7), (-12.345), (999.995), (1200.10), (-1234567)) n (v) ORDER BY v
SELECT to_char(v, '999.99') FROM (VALUES (0), (0.004), (-0.004), (0.5), (-0.05), (7), (-12.345), (999.995), (1200.10), (-1234567)) n (v) ORDER BY v
SELECT to_char(v, 'FM999.99') FROM (VALUES (0), (0.004), (-0.004), (0.5), (-0.05), (7), (-12.345), (999.995), (1200.10), (-1234567)) n (v) ORDER BY v
SELECT to_char(v, 'FM9,999,990.00') FROM (VALUES (0), (0.004), (-0.004), (0.5), (-0.05), (7), (-12.345), (999.995), (1200.10), (-1234567)) n (v) ORDER BY v
SELECT to_char(v, 'fm0000') FROM (VALUES (0), (0.004), (-0.004), (0.5), (-0.05), (7), (-12.345), (999.995), (1200.10), (-1234567)) n (v) ORDER BY v
SELECT to_char(v, '9G999D09') FROM (VALUES (0), (0.004), (-0.004), (0.5), (-0.05), (7), (-12.345), (999.995), (1200.10), (-1234567)) n (v) ORDER BY v
SELECT to_char(v, 'FM990.909') FROM (VALUES (0), (0.004), (-0.004), (0.5), (-0.05), (7), (-12.345), (999.995), (1200.10), (-1234567)) n (v) ORDER BY v
SELECT to_char(42, 'FM000'), to_char(5000000000, '9,999,999,999')
SELECT (-1)::oid::int, (-1)::oid::bigint, 7::oid::int
