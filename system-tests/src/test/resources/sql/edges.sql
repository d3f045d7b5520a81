-- Zones of a session.
SET TIME ZONE 'cet'
SELECT current_setting('timezone'), timestamp '2024-07-01 12:00'::timestamptz::text, (timestamp '2024-07-01 12:00' AT TIME ZONE 'CET')::text
SET TIME ZONE 'MSK'
SET TIME ZONE -7.5
SELECT current_setting('timezone'), timestamptz '2024-07-01 12:00Z'::text, extract(timezone_minute FROM now())
SET TIME ZONE INTERVAL '+05:45' HOUR TO MINUTE
SELECT current_setting('timezone'), timestamptz '2024-07-01 12:00Z'::text
SET TIME ZONE INTERVAL '-3' HOUR
SHOW timezone
SET TIME ZONE 'UTC'
SELECT timestamptz '2020-01-01 12:00Z' AT TIME ZONE INTERVAL '-08:00', (timestamp '2020-01-01' AT TIME ZONE INTERVAL '90 min')::text
SELECT now() AT TIME ZONE INTERVAL '1 day'

-- Dates, templates and intervals.
SELECT date '1/31/24', date '31-Jan-24', date 'Wednesday, January 31, 2024', timestamp '20240131 091502'
SELECT extract(hour FROM date 'infinity')
SELECT extract(fortnight FROM timestamp 'infinity')
SELECT extract(day FROM date 'infinity')
SELECT date_bin('1 hour', timestamp '294276-06-01', timestamp '3000-01-01 BC')
SELECT to_date('0000-05-06', 'YYYY-MM-DD')::text, to_date('-70-05-06', 'YYYY-MM-DD')::text, to_date('2021-00-00', 'YYYY-MM-DD')
SELECT to_date('2021 / 07', 'YYYY MM'), to_date('  2021 +07', 'YYYY/MM'), to_date('2021-07', 'YYYY"abc"MM'), to_date('2021123407', 'YYYY"abcd"MM')
SELECT to_date('2021xx07', 'YYYY--MM')
SELECT to_date('20217', 'YYYYMMDD')
SELECT to_date('2021 2022', 'YYYY YYYY')
SELECT to_timestamp('2021-07-08 24:00', 'YYYY-MM-DD HH24:MI')
SELECT to_timestamp('2021-07-08 10:11:60', 'YYYY-MM-DD HH24:MI:SS')
SELECT interval '- 2 days', interval '1 day, 2 hours', interval '7:08.25', interval '2 7:08.25', interval '3 4 hours', interval '0:00:00.0000035'
SELECT interval 'P0002-03-04T05:06:07', interval 'P00020304T050607'
SELECT interval '2-14'
SELECT interval '3 4'
SELECT interval '1.5 s 2 ms'
SELECT interval '1:02:03 4 us'

-- Numbers whose root is just short of a half in the last place.
SELECT sqrt(1.000000000000005), sqrt(1.000000000000007), sqrt(15241578753238836527968299765279684 + 123456789012345678)

-- A column in a list is compared in its own type.
SELECT x IN (0.1, y), x IN (0.1, 0.2, y) FROM (VALUES (0.1::float4, 2)) v (x, y)
SELECT x IN (9007199254740996, y), x NOT IN (9007199254740996, NULL, y) FROM (VALUES (9007199254740997, 2::float8)) v (x, y)

-- jsonb.
SELECT '{"NULL":1}'::jsonb #> '{NULL}', '{"a":1}'::jsonb ?& '{a,NULL}'
SELECT jsonb_set('{"k":{}}', '{k,NULL}', '2')
SELECT jsonb_build_object('2'::jsonb, 1)

-- Rarer syntax.
SELECT float(20) '1.5', dec(4,1) '1.25', char varying(3) 'abcd', national character(2) 'a', pg_catalog.int4 '1', 'abc'::nchar varying(2)
SELECT substring('abcdefg' FOR 3 FROM 2), OPERATOR(pg_catalog.-) 2, "timestamp"(date '2020-01-01')
SELECT 1 desc, 2 end, 3 table
SELECT 1 GROUP BY DISTINCT 1 FOR READ ONLY
SELECT 1 IS UNKNOWN
SELECT NULL IS UNKNOWN, true IS NOT UNKNOWN
