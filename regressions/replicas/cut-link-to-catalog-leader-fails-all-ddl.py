"""If a gateway cannot reach a leader for 350 ms, its requests go by way of one of that leader's followers until the link works
again. Only the later pages of a query and the feed are excepted. A cut may cost time, never an answer.

Trigger: one link is cut, from the production gateway to the catalog's leader. All nodes run, and all other links work.
Right: CREATE TABLE works. With `control` the link to the leader of production's shard is cut instead, which is gone round.

Needs root, `unshare` and `nft`: it runs in a network namespace of its own, and sets its rules only there.

Status: fixed
"""

import os
import signal
import subprocess
import sys
import time

import psycopg2

from lib import Bug, CONTROL, Cluster, HOME, PORT, rows, run


GROUP = 61999  # tells the gateway's packets from the others


def main():
    if not os.environ.get("IN_OWN_NETWORK"):
        os.execvpe("unshare", ["unshare", "-n", sys.executable, *sys.argv], {**os.environ, "IN_OWN_NETWORK": "1"})
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    cluster = Cluster(shards=1, replicas=3, memory="512MB")
    cluster.kill("production-gateway-1", signal.SIGTERM)
    subprocess.Popen(
        [f"{HOME}/anabranch", "node", "--config", f"{cluster.dir}/cluster.toml", "--id", "production-gateway-1"],
        group=GROUP,
        stdin=subprocess.DEVNULL,
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    )
    time.sleep(12)  # the leads have settled
    cluster.all_up()
    client = cluster.connect()
    rows(client, "CREATE TABLE t (id int PRIMARY KEY)")
    leader = cluster.leader() if CONTROL else cluster.leader("control")
    port = PORT + 20 + 2 * (int(leader[-1]) - 1 + (0 if CONTROL else 8))
    subprocess.run(
        ["nft", "-f", "-"],
        check=True,
        text=True,
        input=f"table inet cut {{ chain out {{ type filter hook output priority 0;\nmeta skgid {GROUP} tcp dport {port} drop\n}}\n}}\n",
    )
    rows(client, "INSERT INTO t VALUES (1)")
    began = time.time()
    try:
        rows(client, "CREATE TABLE u (id int PRIMARY KEY)")
    except psycopg2.Error as error:
        raise Bug(
            f"with only the gateway's link to {leader} cut, CREATE TABLE gave {error.pgcode} after {time.time() - began:.0f} s; "
            f"nodes that are not up: {[n['id'] for n in cluster.nodes() if not n['up']]}"
        )


run(main)
