"""A node on a folder from a copy of its cluster, which has since gone its own way, joins and serves the copy's rows.

Promise: a shard survives one wrong disk of three, and an acknowledged commit is never lost or changed.
Trigger: a backup of the whole cluster is started as staging and written to. Its folder for production-1 is then given to
the original. Both have the same ids, and have counted through the same terms.
Right: the node refuses the folder or replaces its content. The control gives it the backup's folder as it was.

Status: fixed
"""

import shutil
import signal

from lib import CONTROL, Cluster, expect, rows, run, until


def fill(cluster, ids, owner):
    connection = cluster.connect()
    for n in ids:
        rows(connection, f"INSERT INTO invoices VALUES ({n}, '{owner}')")
    connection.close()


def main():
    cluster = Cluster(shards=1, replicas=3, memory="512MB")
    for node in ("branch-1", "branch-2", "branch-3", "branch-gateway-1"):
        cluster.kill(node)  # They play no part.
    cluster.sql("production", "CREATE TABLE invoices (id int PRIMARY KEY, owner text)")
    shards = [f"production-{n}" for n in (1, 2, 3)]

    def stop():
        for node in shards:
            cluster.kill(node, signal.SIGTERM)

    def start():
        for node in shards:
            cluster.start(node)

    def put(node, source):
        shutil.rmtree(cluster.data(node))
        shutil.copytree(f"{cluster.dir}/{source}", cluster.data(node))

    stop()
    for node in shards:
        shutil.copytree(cluster.data(node), f"{cluster.dir}/backup-{node}")
    start()
    fill(cluster, range(30), "staging")
    cluster.kill("production-1")
    shutil.copytree(cluster.data("production-1"), f"{cluster.dir}/staging")
    cluster.kill("production-2")
    cluster.kill("production-3")

    for node in shards:
        put(node, f"backup-{node}")
    start()
    fill(cluster, range(100), "real")
    cluster.kill("production-1")
    put("production-1", "backup-production-1" if CONTROL else "staging")
    if cluster.cli("start-node", "production-1")[0] == 0:
        try:
            until(lambda: cluster.leader() == "production-1", 40, "it does not lead")
        except TimeoutError:
            pass
    expect(
        cluster.sql("production", "SELECT owner, count(*) FROM invoices GROUP BY owner ORDER BY owner"),
        [("real", 100)],
        "the rows",
    )


run(main)
