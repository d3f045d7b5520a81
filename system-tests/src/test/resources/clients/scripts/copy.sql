CREATE TABLE c (k int PRIMARY KEY, t text, b bytea, d date DEFAULT '2026-01-01', size int GENERATED ALWAYS AS (length(t)) STORED);
COPY c FROM STDIN;
1	tab\there\\ and\nline	\\x00ff	2026-02-03
2	\N	\N	\N
3	\101\x42\q żółć		2026-02-04
\.
COPY c (t, k) FROM STDIN WITH (FORMAT csv, HEADER);
t,k
"a,""b""
c",4
,5
"",6
 padded ,7
"\.",8
\.
COPY c (k, t) FROM STDIN WITH (FORMAT csv, DELIMITER ';', QUOTE $$'$$, ESCAPE '\', NULL 'nil', FORCE_NULL (t));
9;'it\'s;'
10;'nil'
\.
COPY (SELECT * FROM c ORDER BY k) TO STDOUT;
COPY (SELECT * FROM c ORDER BY k) TO STDOUT WITH (FORMAT csv, HEADER, FORCE_QUOTE (k));
\set VERBOSITY default
COPY c (k, d) FROM STDIN;
20	2026-01-01
x	2026-01-01
\.
\set VERBOSITY sqlstate
COPY c (k) FROM STDIN;
21
22	extra
\.
COPY c (k, t) FROM STDIN;
23
\.
COPY c (k) FROM STDIN;
24
1
\.
SELECT count(*) FROM c;
DELETE FROM c WHERE k > 1;
COPY c TO STDOUT;
COPY c (size) TO STDOUT;
COPY c (k, t) FROM STDIN (FORMAT csv, HEADER MATCH);
k,"t"
31,32
\.
COPY c (k, t) FROM STDIN (FORMAT csv, HEADER MATCH);
t,k
33,34
\.
COPY c (k, t) FROM STDIN (HEADER MATCH);
k
\.
COPY c (k, t) FROM STDIN (FORMAT csv, HEADER MATCH);
k,
\.
COPY c (k, t) FROM STDIN (HEADER MATCH);
\.
COPY c TO STDOUT (HEADER MATCH);
SELECT k, t FROM c WHERE k > 30;
CREATE TABLE labelled (k int PRIMARY KEY, tags text[], ns smallint[]);
COPY labelled FROM STDIN;
1	{"a b","c\\\\d",NULL,"e\tf"}	{1,2}
2	{}	\N
\.
COPY labelled FROM STDIN (FORMAT csv);
3,"{""x,y"",z}",{3}
\.
COPY (SELECT * FROM labelled ORDER BY k) TO STDOUT;
COPY (SELECT * FROM labelled ORDER BY k) TO STDOUT (FORMAT csv);
