"""A lone statement gets no error from one fault, and a query goes on when its node is silent (transactions.md).

Trigger: only the link between the gateway and a shard's leader is cut. Small reads and writes go by way of a follower.
Then a lone SELECT reads 3 MB, and a REPEATABLE READ transaction from before the cut goes on.
Right: both get their rows. With `control` nothing is cut.

Needs root, unshare and nftables. The rules stand in a network namespace of the script's own.

Status: fixed
"""

import os
import subprocess
import sys
import time

if not os.environ.get("IN_OWN_NETWORK"):
    os.execvpe("unshare", ["unshare", "-n", sys.executable, *sys.argv], {**os.environ, "IN_OWN_NETWORK": "1"})

import psycopg2

from lib import Bug, CONTROL, PORT, Cluster, rows, run, until

# Each has a group id, by which nft knows its packets, and a port.
NODES = {
    name: (61400 + n, PORT + 20 + 2 * n)
    for name, n in {
        "production-1": 0,
        "production-2": 1,
        "production-3": 2,
        "production-gateway-1": 6,
    }.items()
}


def cut(one, other):
    rules = "".join(f"meta skgid {NODES[a][0]} tcp dport {NODES[b][1]} drop\n" for a, b in ((one, other), (other, one)))
    text = "table inet cuts { chain out { type filter hook output priority 0;\n" + rules + "}\n}\n"
    subprocess.run(["nft", "-f", "-"], input=text, text=True, check=True)


def main():
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    c = Cluster(shards=1, replicas=3, memory="512MB")
    c.sql(
        "production",
        "CREATE TABLE t (k int PRIMARY KEY, p text)",
        "INSERT INTO t SELECT n, repeat('x', 300) FROM generate_series(1, 10000) n",
    )
    c.kill()
    starts = [
        subprocess.Popen(
            [f"{c.home}/anabranch", "start-node", node, "--dir", c.dir],
            group=NODES.get(node, [None])[0],
            stdout=subprocess.DEVNULL,
        )
        for node in [*NODES, "catalog-1", "catalog-2", "catalog-3"]
    ]
    [start.wait() for start in starts]
    until(lambda: c.leader() == "production-1", 120, "the preferred replica does not lead")
    connection = c.connect()
    snapshot = c.connect()
    rows(connection, "SET statement_timeout = '60s'", "SELECT * FROM t")
    rows(snapshot, "BEGIN ISOLATION LEVEL REPEATABLE READ, READ ONLY", "SELECT * FROM t WHERE k = 1")
    leader = c.leader()
    if not CONTROL:
        cut(leader, "production-gateway-1")
    rows(connection, "UPDATE t SET p = 'y' WHERE k = 1")
    errors = []
    for name, on, statement in (
        ("the lone query", connection, "SELECT * FROM t"),
        ("the transaction", snapshot, "SELECT * FROM t WHERE k = 1"),
    ):
        began = time.time()
        try:
            print(f"{name}: {len(rows(on, statement))} rows after {time.time() - began:.0f} s")
        except psycopg2.Error as error:
            errors.append(f"{name} got {error.pgcode} after {time.time() - began:.0f} s")
    print(f"{leader} led at first, and {c.leader()} does now")
    if errors:
        raise Bug("; ".join(errors))


run(main)
