"""Promise: "A statement reads all its tables at one instant", also through its subqueries.

Trigger: a query within one shard key takes its OFFSET from a count of the same rows, while another client adds and
deletes some. At any one instant, OFFSET count - 1 gives exactly one row.
Right: always one row. The control writes `account + 0 = 1`, so that the reads go one by one.

Status: fixed
"""

import threading
import time

from lib import Bug, CONTROL, Cluster, rows, run

ROWS = "FROM charges WHERE account + 0 = 1" if CONTROL else "FROM charges WHERE account = 1"
LAST = f"SELECT id {ROWS} ORDER BY id OFFSET (SELECT count(*) - 1 {ROWS}) LIMIT 1"


def main():
    cluster = Cluster()
    reader, writer = cluster.connect(), cluster.connect()
    rows(
        writer,
        "CREATE TABLE charges (account int, id int, PRIMARY KEY (account, id))",
        "INSERT INTO charges VALUES (1, 1), (1, 2), (1, 3)",
    )
    end = time.time() + 8

    def write():
        while time.time() < end:
            rows(writer, "INSERT INTO charges VALUES (1, 4)", "DELETE FROM charges WHERE account = 1 AND id = 4")

    writing = threading.Thread(target=write)
    writing.start()
    counts = []
    while time.time() < end:
        counts.append(len(rows(reader, LAST)))
    writing.join()
    print(f"{len(counts)} queries")
    if 0 in counts:
        raise Bug(f"{counts.count(0)} of {len(counts)} queries gave no row")


run(main)
