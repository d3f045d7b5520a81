"""Promise: the listed jsonb operators and functions give PostgreSQL's values.

Trigger: a path or a list of keys is written `ARRAY['a', 'b']`, which is how psycopg2 sends a Python list.
Right: PostgreSQL's answers, which 0.2.0 gave. Here each gets 0A000.
Cause: `GatewayTerms` refuses every array outside the catalogs, also where the operator or function takes one of text.
In the control the lists are literals such as '{a,b}'.

Status: fixed
"""

import psycopg2

from lib import CONTROL, Cluster, Postgres, expect, rows, run

FORMS = ["j ?| %s", "j ?& %s", "j #> %s", "j #>> %s", "j #- %s", "jsonb_set(j, %s, '5')"]


def play(connection):
    rows(connection, "CREATE TABLE t (id int PRIMARY KEY, j jsonb)", """INSERT INTO t VALUES (1, '{"a": {"b": 1}}')""")
    found = []
    for form in FORMS:
        with connection.cursor() as cursor:
            try:
                cursor.execute(f"SELECT ({form})::text FROM t", ["{a,b}" if CONTROL else ["a", "b"]])
                found.append(cursor.fetchone()[0])
            except psycopg2.Error as error:
                found.append(error.pgcode)
    return found


def main():
    expect(play(Cluster(shards=1, memory="512MB").connect()), play(Postgres().connect()), "the answers")


run(main)
