"""statement_timeout and cancel requests do nothing while a statement waits for a shard that does not answer.

Promise: cancel and the three timeouts work. Its only limit is that a cancel must reach its gateway.
Trigger: the shard's node is frozen. A SELECT, and an UPDATE inside a transaction, run with statement_timeout = 1 s.
Another SELECT is cancelled after 1 s. None of them can have committed anything.
Right: 57014 after about 1 s. The script allows 10 s.
Control: the node runs, and the statements wait for a row lock.

Status: fixed
"""

import signal
import threading
import time

import psycopg2

from lib import Bug, CONTROL, Cluster, rows, run


def main():
    cluster = Cluster(shards=2)
    holder = cluster.connect()
    rows(holder, "CREATE TABLE t (id int PRIMARY KEY, v int)", "INSERT INTO t VALUES (1, 0)")
    query = "SELECT * FROM t WHERE id = 1" + (" FOR UPDATE" if CONTROL else "")
    cases = {
        "SELECT, timeout": ["SET statement_timeout = 1000", query],
        "UPDATE in a transaction, timeout": [
            "SET statement_timeout = 1000",
            "BEGIN",
            "UPDATE t SET v = 2 WHERE id = 1",
        ],
        "SELECT, cancelled": [query],
    }
    connections, wrong = {name: cluster.connect() for name in cases}, []
    for name, statements in cases.items():
        rows(connections[name], "SELECT count(*) FROM t", *statements[:-1])

    def attempt(name):
        start, code = time.time(), "no error"
        try:
            rows(connections[name], cases[name][-1])
        except psycopg2.Error as error:
            code = error.pgcode
        if code != "57014" or time.time() - start > 10:
            wrong.append(f"{name}: {code} after {time.time() - start:.0f} s")

    if CONTROL:
        rows(holder, "BEGIN", "UPDATE t SET v = 1 WHERE id = 1")
    else:
        cluster.send("production-1", signal.SIGSTOP)
    threads = [threading.Thread(target=attempt, args=(name,), daemon=True) for name in cases]
    for thread in threads:
        thread.start()
    time.sleep(1)
    connections["SELECT, cancelled"].cancel()
    for thread in threads:
        thread.join(50)
    if wrong or any(thread.is_alive() for thread in threads):
        raise Bug("; ".join(sorted(wrong)) or "they still wait")


run(main)
