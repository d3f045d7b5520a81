-- Times of day.
SELECT '04:05'::time
SELECT '4:05:06.789'::time
SELECT '040506'::time
SELECT '0405'::time
SELECT '04:05 PM'::time
SELECT '12:00 AM'::time
SELECT '13:00 PM'::time
SELECT '24:00'::time
SELECT '24:00:00.01'::time
SELECT '23:59:60'::time
SELECT '23:59:59.9999999'::time
SELECT '25:00'::time
SELECT '10:60'::time
SELECT '9999'::time
SELECT '04:05:06-08'::time
SELECT '040506-08'::time
SELECT '04:05 PST'::time
SELECT '2003-04-12 04:05:06 America/New_York'::time
SELECT '2003-04-12'::time
SELECT '2003-13-12 04:05'::time
SELECT 'allballs'::time
SELECT 'infinity'::time
SELECT 'epoch'::time
SELECT ''::time
SELECT 'x'::time
SELECT '10'::time
SELECT '05:06.5'::time
SELECT ' 1:2:3 '::time
SELECT '10:00:00.55'::time(1), time(0) '23:59:59.9', '{1:00,NULL}'::time[], time '1:00'::text, time '24:00'::interval
SELECT timestamp '1999-01-02 03:04:05.5'::time, timestamptz '2024-01-02 03:04+02'::time, interval '-1 hour'::time, interval '2 days 25 hours'::time
SELECT date '2024-01-02'::time
SELECT time '1:00'::timestamp
SELECT time '23:00' + interval '2 hours 1 month', interval '-3 hours' + time '1:00', time '1:00' - interval '2 hours', time '1:00' - time '3:30', time '1:00' + '1 hour', time '1:00' - '0:30'
SELECT date '2024-01-02' + time '24:00', time '1:00' + date '2024-01-02', timestamp '2024-01-02' + time '1:00', date '2024-01-02' - time '1:00', time '1:00' * 2, time '1:00' < interval '2 hours'
SELECT time '1:00' + time '1:00'
SELECT extract(hour FROM time '13:14:15.5'), extract(second FROM time '13:14:15.5'), extract(epoch FROM time '13:14:15.5'), date_part('milliseconds', time '0:0:1.5')
SELECT extract(day FROM time '1:00')
SELECT make_time(1, 2, 3.5), make_time(24, 0, 0), to_char(time '13:04:05', 'HH12:MI:SS AM'), localtime = now()::time, localtime(0) IS NULL
SELECT make_time(1, 2, 60.5)
SELECT min(t), max(t), sum(t), avg(t), count(DISTINCT t) FROM unnest('{23:00,2:00,2:00}'::time[]) t
-- Network addresses.
SELECT '10.1.2.3'::inet
SELECT '10.1.2.3/8'::inet
SELECT '10/8'::inet
SELECT '10.1/12'::inet
SELECT '10/16'::inet
SELECT '10.1'::inet
SELECT '010.1.2.3'::inet
SELECT '1.2.3.256'::inet
SELECT '1.2.3.4/33'::inet
SELECT '1.2.3.4.5'::inet
SELECT ' 1.2.3.4'::inet
SELECT ''::inet
SELECT 'localhost'::inet
SELECT '::'::inet
SELECT '::1'::inet
SELECT '::2'::inet
SELECT '::1.2.3.4'::inet
SELECT '::ffff:1.2.3.4'::inet
SELECT '::FFFF:102:304/100'::inet
SELECT '2001:DB8:0:0:1:0:0:1'::inet
SELECT '1:0:2:3:4:5:6:7'::inet
SELECT '1::2::3'::inet
SELECT '::1/129'::inet
SELECT '::1/08'::inet
SELECT 'fe80::1%1'::inet
SELECT '00001::'::inet
SELECT '1:2:3:4:5:6:7'::inet
SELECT '1:2:3:4:5:6:1.2.3.4'::inet
SELECT ':'::inet
SELECT '[::1]'::inet
SELECT a, a::text, a::varchar, a || '', host(a), abbrev(a), masklen(a), family(a), to_jsonb(a), concat(a) FROM unnest('{10.1.2.3,10.1.2.3/8,10.0.0.0/16,9.1.1.1,10.0.0.1/8,0.0.0.0/0,::/0,::1,::ffff:1.2.3.4,128.0.0.0/1,10.128.0.0/9}'::inet[]) a ORDER BY a
SELECT a, b, a << b, a <<= b, a >> b, a >>= b, a && b, a = b, a < b FROM unnest('{10.1.2.3,10.1.2.3/8,10.9.0.0/8,10.128.0.0/9,0.0.0.0/0,::/0}'::inet[]) a, unnest('{10.1.2.3,10.0.0.0/8,::1}'::inet[]) b ORDER BY 1, 2
SELECT inet '10.1.2.3' << '10/8', text(inet '::1'), inet('1.2.3.4'), min(a), max(a) FROM unnest('{::1,1.1.1.1}'::inet[]) a
-- json keeps its text.
SELECT ' {"b": 1,  "a":[1e400 , 2.50], "b":"\u0000"} '::json
SELECT ''::json
SELECT '{'::json
SELECT '1 2'::json
SELECT '[1,]'::json
SELECT '01'::json
SELECT 'nul'::json
SELECT '"\x"'::json
SELECT '{"a":1}}'::json
SELECT '"\ud800"'::json
SELECT '-'::json
SELECT 'truex'::json
SELECT j -> 'b', j ->> 'b', j -> 'a', j -> 'a' -> -1, j -> 'a' ->> 1, j -> 'a' -> 9, j -> 0, j -> 'é', j ->> 'n', j -> 'n', j #> '{a,2,x}', j #>> '{a, 0}', j #> '{}', j #> '{NULL}', j #> ARRAY['a'], json_extract_path_text(j, 'a', '1') FROM (SELECT ' {"b": 1, "a":[1.50 , "x\"]\\\n" ,{"x" : [ ]}], "b":"2", "\u00e9":true, "n":null} '::json j) t
SELECT '1'::json -> 0, '"a"'::json ->> 0, ' "a" '::json #>> '{}', '[]'::json -> -1, '{ }'::json -> 'a'
SELECT json_typeof(j), j FROM json_array_elements('[1, -2,"a", true,false, null, [ ], {"a":[]}]') j
SELECT json_array_length(' [ ] '), json_array_length('[[1,2],"a,b"]')
SELECT json_array_length('{}')
SELECT * FROM json_each('{"b": [1, 2], "a":"x", "b":null}')
SELECT * FROM json_each_text('{"b": [1, 2], "a":"x", "b":null}')
SELECT json_object_keys('{"b":1,"a":2,"b":3}'), json_array_elements_text('["a",null]')
SELECT * FROM json_each('[]')
SELECT '{"b":1, "a":1.0e1,"b":2}'::json::jsonb, '{"b":1,"a":2}'::jsonb::json, '[ 1]'::json::text, '[ 1]'::text::json, ARRAY['{"a": 1}'::json], to_jsonb('{"a":1}'::json)
SELECT '1'::json::int
SELECT to_json(1e20::float8), to_json('NaN'::float8), to_json('a"'::text), to_json(ARRAY[1, NULL]), to_json(timestamptz '2024-01-02 03:04+00'), to_json(time '1:00'), to_json('{"a":1}'::jsonb), to_json(' 1'::json), to_json(NULL::int)
SELECT json_build_object('b', 1, 2, NULL, true, ARRAY['x'], 'b', json_build_array(1, 'a', NULL), date '2024-01-02', '{"a":1}'::jsonb), json_build_object(), json_build_array()
SELECT json_build_object('a')
SELECT json_build_object(NULL, 1)
SELECT json_build_object('1'::json, 1)
SELECT json_agg(n ORDER BY n DESC), json_agg(DISTINCT n), json_agg(ARRAY[n]), json_object_agg(coalesce(n, 0), n), json_agg(json_build_object('n', n)), json_agg(n) FILTER (WHERE false) FROM unnest('{1,2,1,NULL}'::int[]) n
SELECT '1'::json = '1'
SELECT '1'::json IN ('1', '2')
SELECT '1'::json || '1'::json
SELECT greatest('1'::json, '2')
SELECT ARRAY['1'::json] = ARRAY['1'::json]
SELECT ARRAY['1'::json] @> ARRAY['1'::json]
SELECT '1'::json UNION SELECT '1'
SELECT '1'::json UNION ALL SELECT coalesce(NULL::json, '2')
-- In tables.
CREATE TABLE visits (ip inet, at time(0), seen json DEFAULT '{ }', PRIMARY KEY (ip, at))
CREATE INDEX ON visits (at DESC, (seen ->> 'page'))
CREATE INDEX ON visits (seen)
CREATE TABLE keyed_by_json (j json PRIMARY KEY)
INSERT INTO visits VALUES ('10.0.0.2', '1:00:00.6', '{"page":  "a"}'), ('::1', '24:00', DEFAULT), ('10.0.0.2/8', timestamp '2024-01-02 03:04', '{"a":1}'::jsonb), ('9.0.0.1', '0:00', NULL)
INSERT INTO visits VALUES ('10.0.0.2/32', '1:00:01')
INSERT INTO visits VALUES ('10.0.0.3', '1:00', '{')
SELECT * FROM visits ORDER BY ip
SELECT ip FROM visits WHERE ip = '10.0.0.2' AND at > '1:00:00.5'
SELECT ip FROM visits WHERE ip > '10/8' AND ip << '10/7' ORDER BY 1
SELECT at FROM visits WHERE at BETWEEN '1:00' AND '23:00' AND seen ->> 'page' = 'a'
SELECT seen FROM visits ORDER BY seen
SELECT DISTINCT seen FROM visits
SELECT count(*) FROM visits GROUP BY seen
SELECT count(DISTINCT seen) FROM visits
SELECT max(seen) FROM visits
SELECT rank() OVER (PARTITION BY seen) FROM visits
SELECT seen, count(seen) FROM visits GROUP BY ip, at ORDER BY at
UPDATE visits SET at = at + interval '1 hour', seen = json_build_object('was', seen) WHERE family(ip) = 6 RETURNING *
