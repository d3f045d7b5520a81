"""Promise: PostgreSQL's result, whether or not a sort spills.

Trigger: DISTINCT ON or a window takes its order within each group from a sorted subquery, and the rows pass 32 MB.
Right: each group keeps that order, as it does in PostgreSQL, and here with fewer rows. The control has fewer.

Status: fixed
"""

from lib import CONTROL, compare_with_postgres, run

SETUP = [
    "CREATE TABLE revisions (page int, version int, body text, PRIMARY KEY (page, version))",
    "INSERT INTO revisions SELECT p, v, repeat('x', 2000) FROM generate_series(1, 30) p, generate_series(1, 1000) v",
]
CASES = [
    "SELECT min(version), sum(length(body)) FROM (SELECT DISTINCT ON (page) * FROM (SELECT * FROM revisions ORDER "
    "BY page, version DESC) newest_first) x",
    "SELECT count(*) FILTER (WHERE n <> version), sum(length(body)) FROM (SELECT *, row_number() OVER (PARTITION BY"
    " page) AS n FROM (SELECT * FROM revisions ORDER BY page, version) in_order) x",
]
CONTROLS = [
    "SELECT min(version), sum(length(body)) FROM (SELECT DISTINCT ON (page) * FROM (SELECT * FROM revisions WHERE "
    "page <= 3 ORDER BY page, version DESC) newest_first) x",
    "SELECT count(*) FILTER (WHERE n <> version), sum(length(body)) FROM (SELECT *, row_number() OVER (PARTITION BY"
    " page) AS n FROM (SELECT * FROM revisions WHERE page <= 3 ORDER BY page, version) in_order) x",
]


run(lambda: compare_with_postgres(SETUP, CONTROLS if CONTROL else CASES, may_refuse=False))
