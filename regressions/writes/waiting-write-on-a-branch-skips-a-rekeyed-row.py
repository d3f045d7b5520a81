"""On a branch, a write that waits for a row skips it if the other transaction gave that row another primary key.

Promise: UPDATE, DELETE and FOR UPDATE follow a changed row, even to a new key (docs/transactions.md, Which rows a write means).
Trigger: the row is still production's. One transaction changes its key, a second statement waits for it, and the first commits.
Right: the second statement takes the row, as on production and in PostgreSQL. The control first makes the rows the branch's own.

Status: fixed
"""

import time
from concurrent.futures import ThreadPoolExecutor

from lib import CONTROL, Cluster, expect, rows, run

WAITING = {
    1: "UPDATE lines SET cents = cents + 5 WHERE account = 1 RETURNING line",
    2: "DELETE FROM lines WHERE account = 2 RETURNING line",
    3: "SELECT line FROM lines WHERE account = 3 FOR UPDATE",
}


def main():
    cluster = Cluster(memory="512MB")
    cluster.sql(
        "production",
        "CREATE TABLE lines (account int, line int, cents int, PRIMARY KEY (account, line))",
        "INSERT INTO lines VALUES (1, 1, 100), (2, 1, 100), (3, 1, 100)",
    )
    cluster.branch("b", *(["UPDATE lines SET cents = 100"] if CONTROL else []))
    taken = {}
    for database in ("b", "production"):
        first, second = cluster.connect(database), cluster.connect(database)
        for account, statement in WAITING.items():
            rows(first, "BEGIN", f"UPDATE lines SET line = 2 WHERE account = {account}")
            waiting = ThreadPoolExecutor().submit(rows, second, statement)
            time.sleep(1.5)
            assert not waiting.done()
            rows(first, "COMMIT")
            taken.setdefault(database, []).append(waiting.result())
        print(database, taken[database], rows(first, "SELECT * FROM lines ORDER BY 1"))
    expect(
        taken["b"], taken["production"], "the rows that the waiting UPDATE, DELETE and FOR UPDATE took on the branch"
    )


run(main)
