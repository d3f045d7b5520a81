"""An UPDATE loses a row whose key was changed by a transaction that came through a change of leader.

Promise: an UPDATE follows a row whose key changes, or runs again. A restart never costs a right answer.
Trigger: an open transaction lets two rows change places (keys 1 and 2). The node is stopped cleanly and started.
Another client updates one of the rows by name and waits for its lock. The transaction commits.
Right: UPDATE 1. The row exists and matches at every instant.
Control: no restart.

Status: fixed
"""

import signal
import threading
import time

from lib import CONTROL, Cluster, expect, rows, run


def main():
    cluster = Cluster(shards=2)
    mover, writer = cluster.connect(), cluster.connect()
    rows(
        mover,
        "CREATE TABLE stops (route int, place int, name text, cents int, PRIMARY KEY (route, place))",
        "INSERT INTO stops VALUES (1, 1, 'A', 0), (1, 2, 'B', 0)",
        "BEGIN",
        *(f"UPDATE stops SET place = {new} WHERE route = 1 AND place = {old}" for old, new in ((1, 0), (2, 1), (0, 2))),
    )
    time.sleep(1)
    if not CONTROL:
        cluster.kill("production-1", signal.SIGTERM)
        cluster.start("production-1")
    rows(writer, "SELECT count(*) FROM stops")
    thread = threading.Thread(
        target=rows, args=(writer, "UPDATE stops SET cents = cents + 100 WHERE name = 'A'"), daemon=True
    )
    thread.start()
    time.sleep(3)
    rows(mover, "COMMIT")
    thread.join(60)
    expect(
        rows(mover, "SELECT name, place, cents FROM stops ORDER BY name"),
        [("A", 2, 100), ("B", 1, 0)],
        "after UPDATE stops SET cents = cents + 100 WHERE name = 'A'",
    )


run(main)
