"""One replica of three that is started on another cluster's data folder joins, leads, and serves that cluster's rows.

Promise: a shard survives one wrong disk of three; an acknowledged commit is never lost or changed.
Trigger: production-1 gets the folder of production-1 of a second cluster of the same shape, as when the wrong volume or
backup is attached. The two clusters have different authorities and credentials, and the other two replicas are sound.
Right: the node refuses the folder, or replaces its content; production keeps its own 100 rows.
The control gives the node an older copy of its own folder.

Status: fixed
"""

import shutil

from lib import Bug, CONTROL, Cluster, expect, rows, run, until


def fill(cluster, first, last, owner):
    connection = cluster.connect()
    rows(connection, "CREATE TABLE IF NOT EXISTS invoices (id int PRIMARY KEY, owner text)")
    for n in range(first, last):
        rows(connection, f"INSERT INTO invoices VALUES ({n}, '{owner}')")
    connection.close()


def main():
    source = Cluster(shards=1, replicas=3, memory="512MB")
    fill(source, 0, 30, "real" if CONTROL else "staging")
    source.must("down")
    shutil.copytree(source.data("production-1"), f"{source.dir}/copy")

    if CONTROL:
        real = source
        real.must("up")
    else:
        real = Cluster(shards=1, replicas=3, memory="512MB")
    fill(real, 30 if CONTROL else 0, 100, "real")

    real.kill("production-1")
    shutil.rmtree(real.data("production-1"))
    shutil.copytree(f"{source.dir}/copy", real.data("production-1"))
    if real.cli("start-node", "production-1")[0] == 0:
        try:
            until(lambda: real.leader() == "production-1", 40, "it does not lead")
        except TimeoutError:
            pass
    print("leader:", real.leader(), "down:", [node["id"] for node in real.nodes() if not node["up"]])
    expect(
        real.sql("production", "SELECT owner, count(*) FROM invoices GROUP BY owner ORDER BY owner"),
        [("real", 100)],
        "production's rows",
    )
    if real.leader() != "production-1" and any(node["up"] for node in real.nodes() if node["id"] == "production-1"):
        raise Bug("the replica counts as up, but never led, so nothing shows that it holds the right rows")


run(main)
