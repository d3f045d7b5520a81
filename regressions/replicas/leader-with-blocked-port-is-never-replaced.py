"""Promise: a leader that can send but not receive is replaced in 0.5 to 0.8 s, a lost leader holds no write for 1 s,
and a lone statement gets no error.

Trigger: a firewall rule drops packets to the leader's node port. Connections that the leader itself opened still work.
The other two replicas and the gateway are sound and reach each other.
Right: a write succeeds within a few seconds.
With `control` the rule also drops the answers on the leader's own connections, so it is wholly cut off.

Needs root, `unshare` and `nft`: it runs in a network namespace of its own, and sets its rules only there.

Status: fixed
"""

import os
import subprocess
import sys
import time

import psycopg2

from lib import Bug, CONTROL, Cluster, PORT, rows, run


def main():
    if not os.environ.get("IN_OWN_NETWORK"):
        os.execvpe("unshare", ["unshare", "-n", sys.executable, *sys.argv], {**os.environ, "IN_OWN_NETWORK": "1"})
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    cluster = Cluster(shards=1, replicas=3, memory="512MB")
    client = cluster.connect()
    rows(client, "CREATE TABLE t (id int PRIMARY KEY, n int)", "INSERT INTO t VALUES (1, 0)")
    time.sleep(12)  # the lead has settled on its preferred node
    leader = cluster.leader()
    rows(client, "UPDATE t SET n = n + 1 WHERE id = 1")

    ports = [PORT + 20 + 2 * int(leader[-1]) - 2]
    if CONTROL:
        (pid,) = cluster.pids(leader)
        sockets = subprocess.run(["ss", "-tnpH"], capture_output=True, text=True, check=True).stdout.splitlines()
        ports += {int(line.split()[3].rsplit(":", 1)[1]) for line in sockets if f"pid={pid}," in line} - {*ports}
    subprocess.run(
        ["nft", "-f", "-"],
        check=True,
        text=True,
        input="table inet firewall { chain input { type filter hook input priority 0;\n"
        + "".join(f"tcp dport {port} drop\n" for port in ports)
        + "}\n}\n",
    )

    failures, began = [], time.time()
    for _ in range(2):
        try:
            rows(client, "UPDATE t SET n = n + 1 WHERE id = 1")
            break
        except psycopg2.Error as error:
            failures.append(f"{error.pgcode} after {time.time() - began:.0f} s")
    took = time.time() - began
    status = [
        (n["id"], "up" if n["up"] else n.get("problem"), "leads" if n["shards"][0]["leader"] else "follows")
        for n in cluster.nodes()
        if n["cluster"] == "production" and n.get("shards")
    ]
    print(f"the port of {leader} is blocked; {took:.1f} s; status: {status}")
    if failures or took > 10:
        raise Bug(f"writes were held for {took:.0f} s and failed with {failures}; {leader} was not replaced")


run(main)
