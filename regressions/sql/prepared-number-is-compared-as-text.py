"""Promise: a prepared statement reads a parameter as the type that was described, or fails.

Trigger: a merge turns numeric(8,2) and integer columns into text. Statements that were prepared before compare them with a parameter.
Right: the rows that they gave before, or an error, as PostgreSQL's 42883. Here `price = $1` with 1.5 misses its row, which holds 1.50,
and `DELETE ... WHERE qty < $1` with the integer 9 deletes the rows that hold 10 and 100.
Cause: `SentParameters.decode` refuses only a value that has two readings as text. It knows neither the old column's scale nor that the comparison is one of order.
In the control the columns are widened.

Status: fixed
"""

from lib import CONTROL, Cluster, expect, run
from wire import PreparingClient


def main():
    cluster = Cluster(shards=1, memory="512MB")
    cluster.sql(
        "production",
        "CREATE TABLE items (id int PRIMARY KEY, price numeric(8,2), qty int)",
        "INSERT INTO items VALUES (1, 1.5, 9), (2, 2, 10), (3, 3, 100)",
    )
    client = PreparingClient(cluster.url())
    find = client.prepare(b"SELECT id FROM items WHERE price = $1")
    delete = client.prepare(b"DELETE FROM items WHERE qty < $1 RETURNING id")
    before = [find(0, 1.5), delete(0, 9)]
    assert before == [[1], []], before
    price, qty = ("numeric(12,2)", "bigint") if CONTROL else ("text", "text")
    cluster.branch("b", f"ALTER TABLE items ALTER price TYPE {price}, ALTER qty TYPE {qty}")
    cluster.merge("b")
    after = [find(0, 1.5), delete(0, 9)]
    expect([old if new is None else new for old, new in zip(before, after)], before, "the ids found, and those deleted")


run(main)
