"""An UPDATE, DELETE or FOR UPDATE by several whole keys on one shard finds each row at another instant.

Promise: such a statement finds its rows at one instant, and never sees part of a transaction.
Trigger: the statement names lines 1, 2 and 3 and waits for the lock of line 2. Meanwhile one INSERT commits lines 1 and 3.
Right: it takes line 2 alone, as in PostgreSQL, or all three. Never line 3 without line 1.
Control: `line BETWEEN 1 AND 3` in place of `line IN (1, 2, 3)`. With the argument `postgres` it runs on PostgreSQL.

Status: fixed
"""

import sys
import threading
import time

from lib import Bug, CONTROL, Cluster, Postgres, rows, run


def main():
    server = Postgres() if "postgres" in sys.argv else Cluster(shards=2)
    holder, waiter, inserter = server.connect(), server.connect(), server.connect()
    rows(holder, "CREATE TABLE lines (invoice int, line int, paid bool, PRIMARY KEY (invoice, line))")
    which, wrong = "line BETWEEN 1 AND 3" if CONTROL else "line IN (1, 2, 3)", []
    for invoice, statement in enumerate(
        [
            "DELETE FROM lines WHERE {} RETURNING line",
            "UPDATE lines SET paid = true WHERE {} RETURNING line",
            "SELECT line FROM lines WHERE {} FOR UPDATE",
        ]
    ):
        statement, got = statement.format(f"invoice = {invoice} AND {which}"), []
        rows(
            holder,
            f"INSERT INTO lines VALUES ({invoice}, 2, false)",
            "BEGIN",
            f"SELECT 1 FROM lines WHERE invoice = {invoice} AND line = 2 FOR UPDATE",
        )
        thread = threading.Thread(target=lambda: got.extend(rows(waiter, statement)), daemon=True)
        thread.start()
        time.sleep(2)
        rows(inserter, f"INSERT INTO lines VALUES ({invoice}, 1, false), ({invoice}, 3, false)")
        rows(holder, "COMMIT")
        thread.join(30)
        if sorted(got) not in ([(2,)], [(1,), (2,), (3,)]):
            wrong.append(f"{statement.split()[0]} took {got}")
    if wrong:
        raise Bug("lines 1 and 3 came in one commit, but " + "; ".join(wrong))


run(main)
