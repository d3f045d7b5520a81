"""Promise: what a merge computes for one client's rows holds no other write for 300 ms.

Trigger: under a pending merge with a costly check, ever longer rows are written until the merge is refused.
Right: writes of another table go on. The control's rows stay short. REPLICAS gives their number.

Status: fixed
"""
import os
import time

from lib import CONTROL, Cluster, run
from timing import Probes

CHECK = "length(regexp_replace(body, '(<script.*</script>|<[^>]*>)', '', 'g')) >= 0"


def main():
    cluster = Cluster(shards=1, replicas=int(os.environ.get("REPLICAS", "1")))
    cluster.sql("production", "CREATE TABLE notes (id int PRIMARY KEY, body text)", "INSERT INTO notes VALUES (0, 'a')")
    cluster.branch("b", f"ALTER TABLE notes ADD CHECK ({CHECK})")
    cluster.merge("b", "--postpone-swap")
    slowest = []
    with Probes(cluster) as probes:
        time.sleep(3)
        for tags in range(300, 3000, 150):
            insert = f"INSERT INTO notes VALUES ({tags}, repeat('<script>', {3 if CONTROL else tags}))"
            slowest.append(probes.slowest_beside(f"{8 * tags} bytes", lambda: cluster.sql("production", insert)))
            if cluster.must("merge", "status", "b")["state"] != "ready":
                break
            time.sleep(0 if CONTROL else 3)
    probes.require(300, *slowest)


run(main)
