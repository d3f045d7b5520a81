"""Promise: a supported statement gives PostgreSQL's result, also where a query within one shard key takes one round
trip.

Trigger: such a query has a LATERAL item or a correlated subquery whose OFFSET or LIMIT reads the outer row, or
an OFFSET that is drawn at random.
Right: PostgreSQL's rows. The control writes `j.job + 0 = 1`, so that the reads go one by one.

Status: fixed
"""

import psycopg2

from lib import Bug, CONTROL, Cluster, Postgres, rows, run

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


def answer(connect, case):
    connection = connect()
    try:
        return [tuple(map(str, row)) for row in rows(connection, *case.split(";;"))]
    except psycopg2.Error as error:
        return error.pgcode or "a closed connection"
    finally:
        connection.close()


def main():
    ours, theirs = Cluster(), Postgres()
    rows(ours.connect(), *SETUP), rows(theirs.connect(), *SETUP)
    cases, wrong = CONTROLS if CONTROL else CASES, 0
    for case in cases:
        got, right = answer(ours.connect, case), answer(theirs.connect, case)
        assert isinstance(right, list), (case, right)
        if got != right:
            wrong += 1
            print(f"{case}\n    got {got}, right is {right}")
    if wrong:
        raise Bug(f"{wrong} of {len(cases)} statements differ from PostgreSQL")


run(main)
