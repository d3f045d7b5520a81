"""`branch create --at` a time before some hundreds of small DDL statements runs nodes out of memory.

A migration makes a wide table, and gives each column a default. The control asks for a time after them.

Status: fixed
"""
import datetime
import threading
import time

from lib import CONTROL, Bug, Cluster, expect, rows, run

COLUMNS = 600
NODES = ["production-1", "branch-1", "catalog-1"]


def moment():
    time.sleep(3)
    return datetime.datetime.now(datetime.timezone.utc).isoformat()


def main():
    cluster = Cluster(shards=8)
    db = cluster.connect()
    rows(db, "CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t VALUES (1)")
    at = moment()
    rows(db, f"CREATE TABLE wide (id int PRIMARY KEY, {', '.join(f'c{n} text' for n in range(COLUMNS))})")
    for n in range(COLUMNS):
        rows(db, f"ALTER TABLE wide ALTER c{n} SET DEFAULT 'none'")
    at = moment() if CONTROL else at
    answer = []
    create = threading.Thread(target=lambda: answer.append(cluster.cli("branch", "create", "then", "--at", at)))
    create.daemon = True
    create.start()
    deaths, end = [], time.time() + 90
    while create.is_alive() and time.time() < end and len(deaths) < 3:
        time.sleep(1)
        for node in NODES:
            if not cluster.pids(node):
                with open(f"{cluster.dir}/logs/{node}.log") as log:
                    deaths.append((node, [line.strip() for line in log if "OutOfMemory" in line][-1:]))
                cluster.cli("start-node", node)
    if deaths:
        raise Bug(f"nodes died: {deaths}; the command gave {answer or 'no answer'}")
    if not answer:
        raise Bug("the command gave no answer in 90 s")
    print(str(answer[0])[:300])
    if answer[0][0] == 0:
        expect(cluster.sql("then", "SELECT id FROM t"), [(1,)], "the rows of then")


run(main)
