"""`branch create --at` a time before large rows were changed runs a node out of memory.

Rows of 7 MB (the limit is 8 MB) were updated one at a time. The control asks for a time after that.

Status: fixed
"""
import datetime
import threading
import time

from lib import CONTROL, Bug, Cluster, expect, rows, run


def moment():
    time.sleep(3)
    return datetime.datetime.now(datetime.timezone.utc).isoformat()


def main():
    cluster = Cluster(shards=8)
    db = cluster.connect()
    rows(db, "CREATE TABLE files (id int PRIMARY KEY, n int, body text)")
    for key in range(24):
        rows(db, f"INSERT INTO files VALUES ({key}, 0, repeat('x', 7000000))")
    at = moment()
    for key in range(24):
        rows(db, f"UPDATE files SET n = 1 WHERE id = {key}")
    at = moment() if CONTROL else at
    answer = []
    create = threading.Thread(target=lambda: answer.append(cluster.cli("branch", "create", "then", "--at", at)))
    create.daemon = True
    create.start()
    deaths, end = [], time.time() + 120
    while create.is_alive() and time.time() < end and len(deaths) < 3:
        time.sleep(1)
        for node in ("production-1", "branch-1"):
            if not cluster.pids(node):
                with open(f"{cluster.dir}/logs/{node}.log") as log:
                    deaths.append((node, [line.strip() for line in log if "OutOfMemory" in line][-1:]))
                cluster.cli("start-node", node)
    if deaths:
        raise Bug(f"nodes died: {deaths}; the command gave {answer or 'no answer'}")
    expect(answer[0][0], 0, f"the exit code, with {answer}")
    expect(cluster.sql("then", "SELECT sum(n) FROM files"), [(24 if CONTROL else 0,)], "the rows of then")


run(main)
