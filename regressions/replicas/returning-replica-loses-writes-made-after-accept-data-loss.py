"""After --accept-data-loss, the missing replica returns, and writes acknowledged *since* the override disappear.

Promise (replication.md, Restarts): the override loses only writes that the missing replica held. "If one of those
returns, it notices that the group went another way and replaces its state."
Trigger: production-3 is down while the other two elect a leader and take writes. Then production-1 is gone and
production-2 has lost its disk, so the operator overrides. The new leader counts its term on from what production-3
knew, so the log of production-1 looks newer. When that node is back, it takes the lead and overwrites the other two.
Right: every row acknowledged after the override is there, whichever replica leads.
The control brings production-1 back with an empty disk.

Status: fixed
"""

import shutil
import signal
import time

from lib import CONTROL, Cluster, expect, rows, run, until


def insert(cluster, ids, label):
    connection = cluster.connect()
    for n in ids:
        rows(connection, f"INSERT INTO invoices VALUES ({n}, '{label}')")
    connection.close()


def main():
    cluster = Cluster(shards=1, replicas=3, memory="512MB")
    cluster.sql("production", "CREATE TABLE invoices (id int PRIMARY KEY, label text)")
    until(lambda: cluster.leader() == "production-1", 90, "production-1 does not lead")
    insert(cluster, range(10), "early")

    cluster.kill("production-3")
    cluster.kill("production-1", signal.SIGTERM)
    cluster.start("production-1")
    until(lambda: cluster.leader() == "production-1", 90, "production-1 does not lead after its restart")
    insert(cluster, range(100, 120), "given up")

    cluster.kill("production-1")
    cluster.kill("production-2")
    shutil.rmtree(cluster.data("production-2"))
    for node in ("production-3", "production-2"):
        cluster.must("start-node", node, "--accept-data-loss", "0")
    print("leader after the override:", cluster.leader())
    insert(cluster, range(200, 300), "after the override")

    if CONTROL:
        shutil.rmtree(cluster.data("production-1"))
    cluster.start("production-1")
    cluster.all_up()
    time.sleep(5)
    query, right = "SELECT label, count(*) FROM invoices GROUP BY label ORDER BY label", [
        ("after the override", 100),
        ("early", 10),
    ]
    expect(cluster.sql("production", query), right, "acknowledged rows")
    until(lambda: cluster.leader() == "production-1", 90, "the returned replica does not lead again")
    expect(cluster.sql("production", query), right, "the returned replica's rows")


run(main)
