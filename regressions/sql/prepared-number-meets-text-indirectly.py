"""Promise: a prepared statement reads a parameter as the type that was described, or fails.

Trigger: a merge turns numeric columns into text. Statements that were prepared before compare them with a parameter through a subquery, a UNION or ON CONFLICT.
Right: the answers that they gave before, or an error. Here 1.5 no longer equals 1.50, and an upsert inserts it beside that key.
Cause: `Parameters` took a parameter for merely stored or returned unless its own expression compared it.
In the control the columns stay numbers.

Status: fixed
"""

from lib import CONTROL, Cluster, expect, run
from wire import PreparingClient


def main():
    cluster = Cluster(shards=1, memory="512MB")
    cluster.sql(
        "production",
        "CREATE TABLE rates (id int, n numeric, hits int, PRIMARY KEY (id, n))",
        "CREATE TABLE lots (id int PRIMARY KEY, n numeric)",
        "INSERT INTO rates VALUES (1, 1.50, 1)",
        "INSERT INTO lots VALUES (1, 1.50)",
    )
    client = PreparingClient(cluster.url())
    statements = [
        client.prepare(text)
        for text in (
            b"SELECT count(*) FROM lots WHERE n = (SELECT coalesce($1, n) FROM lots)",
            b"SELECT count(*) FROM (SELECT n FROM lots UNION SELECT $1) s",
            b"SELECT count(*) FROM (SELECT n, coalesce($1, n) x FROM lots) s WHERE n = x",
            b"INSERT INTO lots VALUES (1, $1) ON CONFLICT (id) DO UPDATE SET n = lots.n WHERE lots.n = excluded.n RETURNING id",
            b"INSERT INTO rates VALUES (1, $1, 0) ON CONFLICT (id, n) DO UPDATE SET hits = 1 RETURNING hits",
        )
    ]
    before = [statement(0, 1.5) for statement in statements]
    assert before == [[1]] * len(statements), before
    new = "numeric(12,2)" if CONTROL else "text"
    cluster.branch("b", f"ALTER TABLE rates ALTER n TYPE {new}", f"ALTER TABLE lots ALTER n TYPE {new}")
    cluster.merge("b")
    after = [statement(0, 1.5) for statement in statements]
    expect([old if now is None else now for old, now in zip(before, after)], before, "the answers")


run(main)
