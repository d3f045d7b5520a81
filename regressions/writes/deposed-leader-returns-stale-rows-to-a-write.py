"""A read sees every earlier acknowledgement, and a write finds its rows at an instant between its start and its end.
Cutting off a node may cost time, never a right answer.

Trigger: a shard's leader and one gateway are cut off from the rest, as when their zone is. The others elect a leader and
acknowledge `balance = 0`. After that, a client of the first gateway begins a transaction, and runs
`UPDATE ... WHERE balance >= 100 RETURNING balance`. With `pause`, the zone is also frozen until then, which widens the window.
Right: it waits, fails, or finds no row. With `control` nothing is cut off.

Needs root, unshare and nftables. The rules stand in a network namespace of the script's own.

Status: fixed
"""

import os
import signal
import subprocess
import sys
import time

if not os.environ.get("IN_OWN_NETWORK"):
    os.execvpe("unshare", ["unshare", "-n", sys.executable, *sys.argv], {**os.environ, "IN_OWN_NETWORK": "1"})

import psycopg2

from lib import Bug, CONTROL, PORT, Cluster, rows, run

# Each has a group id, by which nft knows its packets, and a port.
NODES = {
    name: (61100 + n, PORT + 20 + 2 * n)
    for name, n in {
        "production-1": 0,
        "production-2": 1,
        "production-3": 2,
        "production-gateway-1": 6,
        "production-gateway-2": 7,
    }.items()
}


def cut(zone):
    pairs = [(a, b) for a in NODES for b in NODES if (a in zone) != (b in zone)]
    rules = "".join(f"meta skgid {NODES[a][0]} tcp dport {NODES[b][1]} drop\n" for a, b in pairs)
    text = "flush ruleset\ntable inet cuts { chain out { type filter hook output priority 0;\n" + rules + "}\n}\n"
    subprocess.run(["nft", "-f", "-"], input=text, text=True, check=True)


def main():
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    c = Cluster(shards=1, replicas=3, gateways=2)
    c.sql("production", "CREATE TABLE accounts (k int PRIMARY KEY, balance int)", "INSERT INTO accounts VALUES (1, 0)")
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
    for attempt in range(6):
        near, far = c.connect(gateway=1), c.connect(gateway=2)
        rows(far, "UPDATE accounts SET balance = 100 WHERE k = 1")
        zone = [] if CONTROL else [c.leader(), "production-gateway-1"]
        frozen = [pid for node in zone if "pause" in sys.argv or attempt >= 3 for pid in c.pids(node)]
        rows(near, "SET statement_timeout = 2000", "UPDATE accounts SET balance = 100 WHERE k = 1")
        cut(zone)
        [os.kill(pid, signal.SIGSTOP) for pid in frozen]
        rows(far, "UPDATE accounts SET balance = 0 WHERE k = 1")
        [os.kill(pid, signal.SIGCONT) for pid in frozen]
        try:
            rows(near, "BEGIN", "SAVEPOINT s")
            got = rows(
                near, "UPDATE accounts SET balance = balance - 30 WHERE k = 1 AND balance >= 100 RETURNING balance"
            )
        except psycopg2.Error as error:
            got = print(f"attempt {attempt}: {error.pgcode}")
        cut([])
        if got:
            rows(
                near,
                "SET statement_timeout = 0",
                "ROLLBACK TO s",
                f"INSERT INTO accounts VALUES (2, {got[0][0]})",
                "COMMIT",
            )
            raise Bug(
                f"after `balance = 0` was acknowledged, an UPDATE found 100 and returned {got} (frozen: {bool(frozen)}); "
                f"the transaction then committed, and the table holds {rows(far, 'SELECT * FROM accounts ORDER BY k')}"
            )
        near.close(), far.close()
        time.sleep(0 if CONTROL else 6)


run(main)
