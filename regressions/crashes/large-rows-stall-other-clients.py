"""Promise: large rows from some clients do not stop the others for seconds.

Trigger: for 15 s, 60 clients send rows of 4 MB as parameters, while another updates a small row.
Right: no small update takes over 5 s. In the control the rows have 4 KB.

Status: fixed
"""

import ctypes
import threading
import time

from lib import Bug, CONTROL, Cluster, rows, run

PQ = ctypes.CDLL("libpq.so.5")
PQ.PQconnectdb.restype = PQ.PQexecParams.restype = ctypes.c_void_p


def main():
    cluster = Cluster(replicas=3)
    db, url = cluster.connect(), cluster.url().encode()
    rows(db, "CREATE TABLE t (id int PRIMARY KEY, body text)", "INSERT INTO t SELECT generate_series(0, 60)")
    body = (ctypes.c_char_p * 1)(b"x" * (4_000 if CONTROL else 4_000_000))
    processes, end, slowest = set(cluster.pids()), time.time() + 15, 0

    def send(row):
        client = ctypes.c_void_p(PQ.PQconnectdb(url))
        while time.time() < end:
            update = b"UPDATE t SET body = $1 WHERE id = %d" % row
            PQ.PQclear(ctypes.c_void_p(PQ.PQexecParams(client, update, 1, None, body, None, None, 0)))

    for row in range(1, 61):
        threading.Thread(target=send, args=(row,), daemon=True).start()
    while time.time() < end:
        start = time.time()
        try:
            rows(db, "UPDATE t SET body = 'small' WHERE id = 0")
        except Exception as error:
            raise Bug(f"a small update failed: {error}")
        slowest = max(slowest, time.time() - start)
    print(f"the slowest small update took {slowest:.1f} s")
    if set(cluster.pids()) != processes:
        raise Bug("a node exited")
    if slowest > 5:
        raise Bug(f"a small update took {slowest:.1f} s")


run(main)
