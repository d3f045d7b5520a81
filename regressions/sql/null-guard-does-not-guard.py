"""A supported statement gives PostgreSQL's result and SQLSTATE.

Trigger: `WHERE kind = 'number' AND value::int > 8`, and the same on a jsonb field, where one row has no kind and a value that is no number.
Right: as on PostgreSQL, the first condition rejects that row, and the cast never sees it.
The control gives that row the kind 'text' in place of NULL.

Status: fixed
"""

import psycopg2

from lib import CONTROL, Cluster, Postgres, expect, rows, run


KIND, FIELD = ("'text'", '"kind": "text", ') if CONTROL else ("NULL", "")
STATEMENTS = [
    "SELECT id FROM facts WHERE kind = 'number' AND value::int > 8",
    "SELECT id FROM facts WHERE doc->>'kind' = 'number' AND (doc->>'value')::int > 8",
    "DELETE FROM facts WHERE kind = 'number' AND value::int > 8 RETURNING id",
]


def play(connection):
    rows(
        connection,
        "CREATE TABLE facts (id int PRIMARY KEY, kind text, value text, doc jsonb)",
        f"""INSERT INTO facts VALUES (1, 'number', '10', '{{"kind": "number", "value": 10}}'), (2, {KIND}, 'n/a', '{{{FIELD}"value": "n/a"}}')""",
    )
    answers = []
    for statement in STATEMENTS:
        try:
            answers.append(rows(connection, statement))
        except psycopg2.Error as error:
            answers.append(error.pgcode)
    return answers


def main():
    right = play(Postgres().connect())
    assert right == [[(1,)]] * 3, right
    expect(play(Cluster().connect()), right, "answers")


run(main)
