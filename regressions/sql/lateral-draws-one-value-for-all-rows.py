"""Promise: PostgreSQL's result; a LATERAL item runs "for each row".

Trigger: a LATERAL item draws a uuid or a number, and reads the outer row only in a result column that
the outer query does not use.
Right: each row gets a draw of its own. The control uses that column in a condition that always holds.

Status: fixed
"""

from lib import CONTROL, compare_with_postgres, run

SETUP = [
    "CREATE TABLE people (id int PRIMARY KEY, name text)",
    "CREATE TABLE invitations (person int PRIMARY KEY, token uuid)",
    "CREATE SEQUENCE numbers",
    "INSERT INTO people SELECT n, 'p' || n FROM generate_series(1, 50) n",
]
CASES = [
    "INSERT INTO invitations SELECT p.id, x.token FROM people p, LATERAL (SELECT p.name, gen_random_uuid() AS "
    "token) x; SELECT count(DISTINCT token) FROM invitations",
    "SELECT count(DISTINCT x.number) FROM people p, LATERAL (SELECT upper(p.name) AS shown, nextval('numbers') AS "
    "number) x",
]
CONTROLS = [
    "INSERT INTO invitations SELECT p.id, x.token FROM people p, LATERAL (SELECT p.name, gen_random_uuid() AS "
    "token) x WHERE x.name <> ''; SELECT count(DISTINCT token) FROM invitations",
    "SELECT count(DISTINCT x.number) FROM people p, LATERAL (SELECT upper(p.name) AS shown, nextval('numbers') AS "
    "number) x WHERE x.shown <> ''",
]


run(lambda: compare_with_postgres(SETUP, CONTROLS if CONTROL else CASES, may_refuse=False))
