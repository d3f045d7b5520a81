CREATE TABLE wt (id int PRIMARY KEY, g int, v numeric)
INSERT INTO wt SELECT n, nullif(n % 3, 0), nullif(n * 7 % 5, 2) FROM generate_series(1, 17) n
SELECT id, row_number() OVER w, ntile(4) OVER w, ntile(30) OVER w, lag(v) OVER w, lead(v, 2, -1) OVER w, lag(v, g) OVER w FROM wt WINDOW w AS (PARTITION BY g ORDER BY id) ORDER BY id
SELECT id, rank() OVER w, dense_rank() OVER w, percent_rank() OVER w, cume_dist() OVER w, avg(id) OVER w FROM wt WINDOW p AS (PARTITION BY g), w AS (p ORDER BY v DESC) ORDER BY id
SELECT id, sum(v) OVER (ORDER BY id ROWS 2 PRECEDING), min(v) OVER (ORDER BY id ROWS BETWEEN 1 FOLLOWING AND 3 FOLLOWING), count(*) OVER (ORDER BY id ROWS BETWEEN 2 PRECEDING AND 3 PRECEDING) FROM wt ORDER BY id
SELECT id, first_value(v) OVER w, last_value(v) OVER w, nth_value(v, 2) OVER w, jsonb_agg(v) OVER w FROM wt WINDOW w AS (ORDER BY id ROWS BETWEEN 3 PRECEDING AND 1 PRECEDING) ORDER BY id
SELECT id, count(*) OVER (), sum(v) FILTER (WHERE g = 1) OVER () FROM wt ORDER BY id LIMIT 2
SELECT g, sum(v), sum(sum(v)) OVER (ORDER BY g), rank() OVER (ORDER BY count(*)) FROM wt GROUP BY g ORDER BY g
SELECT DISTINCT g, max(v) OVER (PARTITION BY g) FROM wt
SELECT id FROM wt ORDER BY row_number() OVER (ORDER BY v, id DESC)
SELECT * FROM (SELECT id, g, row_number() OVER (PARTITION BY g ORDER BY id) AS n FROM wt) s WHERE g = 1 AND id > 5 ORDER BY id
SELECT sum(v) OVER () FROM wt GROUP BY g
SELECT id FROM wt WHERE row_number() OVER () = 1
SELECT rank() OVER () FROM wt GROUP BY 1
SELECT sum(rank() OVER ()) FROM wt
SELECT sum(rank() OVER ()) OVER () FROM wt
SELECT rank() OVER missing FROM wt
SELECT row_number() FROM wt
SELECT abs(v) OVER () FROM wt
SELECT ntile(0) OVER () FROM wt
SELECT nth_value(v, 0) OVER () FROM wt
SELECT sum(v) OVER (ROWS -1 PRECEDING) FROM wt
SELECT sum(v) OVER (ROWS id PRECEDING) FROM wt
SELECT sum(v) OVER (ROWS 1 FOLLOWING) FROM wt
SELECT count(*), row_number() OVER () FROM wt
SELECT generate_series(1, 2), row_number() OVER () FROM wt
