"""A default turns an interval into text in the `postgres` style, whatever the session's IntervalStyle.

Right: PostgreSQL's text, or a refusal. With `control` the style is `postgres`.

Status: open
"""

from lib import CONTROL, compare_with_postgres, run

STYLE = "postgres" if CONTROL else "iso_8601"
SETUP = ["CREATE TABLE t (id int PRIMARY KEY)", f"SET IntervalStyle = {STYLE}"]
CASE = "ALTER TABLE t ADD span text DEFAULT (interval '1 day')::text;INSERT INTO t VALUES (1) RETURNING span"

run(lambda: compare_with_postgres(SETUP, [CASE]))
