"""A few statements whose values grow as they are quoted, replaced or printed must not end the gateway.

Trigger: eight clients at once run each statement, whose text has up to 15 million characters.
Right: each gets its result, 53200 or 54000.
The control's texts are a thousandth as long.

Status: fixed
"""
from concurrent.futures import ThreadPoolExecutor

import psycopg2
from lib import CONTROL, Bug, Cluster, run

MILLION = 1_000 if CONTROL else 1_000_000
QUOTES = f"'€' || repeat('\"', 15 * {MILLION})"
CONTROLS = f"'€' || repeat(chr(1), 5 * {MILLION})"
APOSTROPHE, BACKSLASH = "chr(39)", "chr(92)"
MEMBER = f"""('{{"€":"' || repeat({BACKSLASH}, 15 * {MILLION}) || '"}}')::json"""
STATEMENTS = [
    f"SELECT length(quote_ident({QUOTES}))",
    f"SELECT length(quote_literal('€' || repeat({APOSTROPHE}, 15 * {MILLION})))",
    f"SELECT length(json_agg('€' || repeat(chr(1), 15 * {MILLION}))::text)",
    f"SELECT length(x) FROM (SELECT pg_options_to_table(ARRAY['a=' || {QUOTES}]) x) s",
    f"SELECT length(x) FROM (SELECT json_each({MEMBER}) x) s",
    f"SELECT length(to_jsonb({CONTROLS})::text)",
    f"SELECT jsonb_build_array({CONTROLS})",
    f"SELECT length(ARRAY[{QUOTES}]::text)",
    f"SELECT length(replace(repeat('a', {MILLION}), 'a', repeat('€', 16)))",
]


def main():
    cluster = Cluster(shards=1)
    cluster.url()

    def ask(statement):
        try:
            cluster.sql("production", statement)
        except psycopg2.Error as error:
            if error.pgcode not in ("53200", "54000"):
                raise Bug(f"{statement} gave {error.pgcode or 'a closed connection'}")

    with ThreadPoolExecutor(8) as clients:
        for statement in STATEMENTS:
            list(clients.map(ask, [statement] * 24))


run(main)
