"""Losing a production leader holds no write for a second.

Trigger: four shards of three replicas share four cores, and 64 clients write with little pause. Shard 0's leader
falls silent, three times.
Right: no write takes over 1 s. With `control` no leader is lost.

Status: open, unchecked
"""

import signal
import time

from lib import CONTROL, Cluster, run
from timing import Probes, pin


def main():
    pin(4)
    cluster = Cluster(shards=4, replicas=3, memory="1GB")

    def lose_leader():
        leader = cluster.leader()
        if not CONTROL:
            cluster.send(leader, signal.SIGSTOP)
        time.sleep(3)
        cluster.send(leader, signal.SIGCONT)
        time.sleep(12)

    with Probes(cluster, clients=64, pause=0.015) as probes:
        time.sleep(30)
        slowest = [probes.slowest_beside("a lost leader", lose_leader) for _ in range(3)]
    print(f"{len(probes.writes) / (probes.writes[-1][1] - probes.writes[0][0]):.0f} writes a second")
    probes.require(1000, *slowest)


run(main)
