"""Promise: for a lone statement, a node that is briefly away costs time and gives no error. A query is too old only
once a shard no longer has its instant, and one that has begun to return rows goes on through its node's silence.

Trigger: one shard's node is paused for 2 s, and a join begins meanwhile. Its first rows need only the other shard, and
a later row looks up a key on this one. Nothing is written meanwhile.
Right: all rows. The control pauses nothing.

Status: fixed, checked
"""

import signal
import subprocess
import threading
import time

import psycopg2

from lib import CONTROL, Bug, Cluster, expect, rows, run, until


class TwoNodes(Cluster):
    """Each of production's two shards has a node of its own."""

    def must(self, *words, **options):
        if words == ("up",):
            path = f"{self.dir}/cluster.toml"
            with open(path, "a") as file:
                file.write("\n[[node]]\nid = 'production-2'\ncluster = 'production'\nrole = 'shard'\n")
                file.write(f"host = '127.0.0.1'\nport = {self.port + 60}\nmemory = '768MB'\n")
            subprocess.run([f"{self.home}/anabranch", "config", "credentials", path], check=True, capture_output=True)
        return super().must(*words, **options)


def main():
    cluster = TwoNodes()
    client = cluster.connect()
    rows(
        client,
        "CREATE TABLE products (id int PRIMARY KEY, name text)",
        "CREATE TABLE lines (shop int, id int, product int, PRIMARY KEY (shop, id))",
    )
    key_on = {}
    for key in range(12):
        rows(client, f"INSERT INTO products VALUES ({key}, 'p')")
        key_on[rows(client, "SELECT * FROM anabranch_last_commit()")[0][0]] = key
    here, there = key_on[0], key_on[1]
    rows(client, f"INSERT INTO lines SELECT {here}, n, {here} FROM generate_series(1, 3000) n")
    for n in range(3001, 3021):
        rows(client, f"INSERT INTO lines VALUES ({here}, {n}, {there})")
    query = f"SELECT l.id, p.name FROM lines l JOIN products p ON p.id = l.product WHERE l.shop = {here}"
    expect(len(rows(client, query)), 3020, "rows at first")
    until(lambda: cluster.leader(shard=0) != cluster.leader(shard=1), 60, "one node leads both shards")
    rows(client, f"UPDATE lines SET product = {here} WHERE shop = {here} AND id = 3001")
    if not CONTROL:
        node = cluster.leader(shard=1)
        cluster.send(node, signal.SIGSTOP)
        threading.Timer(2, cluster.send, (node, signal.SIGCONT)).start()
    start = time.time()
    try:
        expect(len(rows(client, query)), 3020, "rows")
    except psycopg2.Error as error:
        raise Bug(f"the lone query got {error.pgcode}: {error.diag.message_primary}")
    finally:
        print(f"it took {time.time() - start:.1f} s")


run(main)
