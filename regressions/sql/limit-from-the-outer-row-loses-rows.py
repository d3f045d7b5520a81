"""Promise: a supported statement gives PostgreSQL's result, also where a query within one shard key takes one round
trip.

Trigger: such a query has a LATERAL item or a correlated subquery whose OFFSET or LIMIT reads the outer row, or
an OFFSET that is drawn at random.
Right: PostgreSQL's rows. The control writes `j.job + 0 = 1`, so that the reads go one by one.

Status: fixed
"""

from lib import CONTROL, compare_with_postgres, run

SETUP = [
    "CREATE TABLE jobs (job int PRIMARY KEY, done int, page int)",
    "CREATE TABLE steps (job int, n int, name text, PRIMARY KEY (job, n))",
    "INSERT INTO jobs VALUES (1, 2, 4)",
    "INSERT INTO steps SELECT 1, n, 'step ' || n FROM generate_series(1, 6) n",
]
CASES = [
    "SELECT (SELECT name FROM steps s WHERE s.job = j.job ORDER BY n OFFSET j.done LIMIT 1) FROM jobs j WHERE j.job"
    " = 1",
    "SELECT x.name FROM jobs j, LATERAL (SELECT name FROM steps s WHERE s.job = j.job ORDER BY n OFFSET j.done "
    "LIMIT 3) x WHERE j.job = 1 ORDER BY 1",
    "SELECT x.name FROM jobs j, LATERAL (SELECT name FROM steps s WHERE s.job = j.job ORDER BY n LIMIT "
    "coalesce(j.page, 2)) x WHERE j.job = 1 ORDER BY 1",
    "SELECT x.name FROM jobs j, LATERAL (SELECT name FROM steps s WHERE s.job = j.job ORDER BY name DESC LIMIT "
    "greatest(j.page - j.done, 0)) x WHERE j.job = 1 ORDER BY 1",
    "SELECT num_nonnulls((SELECT n FROM steps j WHERE j.job = 1 OFFSET floor(random() * 6) LIMIT 1), (SELECT n FROM"
    " steps j WHERE j.job = 1 OFFSET floor(random() * 6) LIMIT 1), (SELECT n FROM steps j WHERE j.job = 1 OFFSET "
    "floor(random() * 6) LIMIT 1), (SELECT n FROM steps j WHERE j.job = 1 OFFSET floor(random() * 6) LIMIT 1), "
    "(SELECT n FROM steps j WHERE j.job = 1 OFFSET floor(random() * 6) LIMIT 1), (SELECT n FROM steps j WHERE j.job"
    " = 1 OFFSET floor(random() * 6) LIMIT 1), (SELECT n FROM steps j WHERE j.job = 1 OFFSET floor(random() * 6) "
    "LIMIT 1), (SELECT n FROM steps j WHERE j.job = 1 OFFSET floor(random() * 6) LIMIT 1))",
]
CONTROLS = [
    "SELECT (SELECT name FROM steps s WHERE s.job = j.job ORDER BY n OFFSET j.done LIMIT 1) FROM jobs j WHERE j.job"
    " + 0 = 1",
    "SELECT x.name FROM jobs j, LATERAL (SELECT name FROM steps s WHERE s.job = j.job ORDER BY n OFFSET j.done "
    "LIMIT 3) x WHERE j.job + 0 = 1 ORDER BY 1",
    "SELECT x.name FROM jobs j, LATERAL (SELECT name FROM steps s WHERE s.job = j.job ORDER BY n LIMIT "
    "coalesce(j.page, 2)) x WHERE j.job + 0 = 1 ORDER BY 1",
    "SELECT x.name FROM jobs j, LATERAL (SELECT name FROM steps s WHERE s.job = j.job ORDER BY name DESC LIMIT "
    "greatest(j.page - j.done, 0)) x WHERE j.job + 0 = 1 ORDER BY 1",
    "SELECT num_nonnulls((SELECT n FROM steps j WHERE j.job + 0 = 1 OFFSET floor(random() * 6) LIMIT 1), (SELECT n "
    "FROM steps j WHERE j.job + 0 = 1 OFFSET floor(random() * 6) LIMIT 1), (SELECT n FROM steps j WHERE j.job + 0 ="
    " 1 OFFSET floor(random() * 6) LIMIT 1), (SELECT n FROM steps j WHERE j.job + 0 = 1 OFFSET floor(random() * 6) "
    "LIMIT 1), (SELECT n FROM steps j WHERE j.job + 0 = 1 OFFSET floor(random() * 6) LIMIT 1), (SELECT n FROM steps"
    " j WHERE j.job + 0 = 1 OFFSET floor(random() * 6) LIMIT 1), (SELECT n FROM steps j WHERE j.job + 0 = 1 OFFSET "
    "floor(random() * 6) LIMIT 1), (SELECT n FROM steps j WHERE j.job + 0 = 1 OFFSET floor(random() * 6) LIMIT 1))",
]


run(lambda: compare_with_postgres(SETUP, CONTROLS if CONTROL else CASES, may_refuse=False))
