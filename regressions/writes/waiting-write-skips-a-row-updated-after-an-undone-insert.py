"""On a branch, a write that waits for a row skips it, though the other transaction has only updated it.

Promise: a statement takes a row that another transaction has changed (docs/transactions.md, Which rows a write means).
Trigger: a branch transaction inserts a key, production's row with that key arrives, and the transaction deletes its own.
It then sees production's row, and updates it. A second statement waits for that row, and the first commits.
Right: both updates count. The control leaves out the insert and its delete.

Status: fixed
"""

import time
from concurrent.futures import ThreadPoolExecutor

from lib import CONTROL, Cluster, expect, rows, run


def main():
    cluster = Cluster(memory="512MB")
    cluster.sql("production", "CREATE TABLE lines (account int, line int, cents int, PRIMARY KEY (account, line))")
    cluster.branch("b")
    first, second = cluster.connect("b"), cluster.connect("b")
    rows(first, "BEGIN", *([] if CONTROL else ["INSERT INTO lines VALUES (1, 1, 7)"]))
    cluster.sql("production", "INSERT INTO lines VALUES (1, 1, 100)")
    cluster.must("branch", "wait", "b")
    if not CONTROL:
        rows(first, "DELETE FROM lines WHERE account = 1")
    update = "UPDATE lines SET cents = cents + 1 WHERE account = 1 RETURNING cents"
    expect(rows(first, update), [(101,)], "the first update")
    waiting = ThreadPoolExecutor().submit(rows, second, update)
    time.sleep(1.5)
    assert not waiting.done()
    rows(first, "COMMIT")
    expect(waiting.result(), [(102,)], "the update that waited")


run(main)
