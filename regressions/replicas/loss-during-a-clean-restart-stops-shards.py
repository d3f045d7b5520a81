"""If one node is lost while another restarts cleanly, shards stop for good although two of their three replicas are sound.

Trigger: production-1 is stopped with SIGTERM, production-2 is killed, and production-1 starts again. The lost node must be
the one that holds the stop's token, so production-3 is tried too.
Right: the two sound replicas answer. In the control the node is lost before the restart.

Status: fixed
"""
import signal

import psycopg2
from lib import CONTROL, Bug, Cluster, expect, run, until


def main():
    cluster = Cluster(shards=4, replicas=3, memory="512MB")
    cluster.sql("production", "CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t SELECT generate_series(1, 100)")
    for node in ("branch-1", "branch-2", "branch-3", "branch-gateway-1"):
        cluster.kill(node)

    def problems(but=None):
        return {
            n["id"]: n.get("problem")
            for n in cluster.nodes()
            if n["cluster"] == "production" and not n["up"] and n["id"] != but
        }

    for lost in "production-2", "production-3":
        if CONTROL:
            cluster.kill(lost)
            cluster.sql("production", "SELECT count(*) FROM t")
        cluster.kill("production-1", signal.SIGTERM)
        cluster.kill(lost)
        cluster.start("production-1")
        try:
            until(lambda: not problems(but=lost), 30, "")
        except TimeoutError:
            pass
        try:
            expect(cluster.sql("production", "SELECT count(*) FROM t"), [(100,)], "the rows")
        except psycopg2.Error as error:
            raise Bug(f"with only {lost} down: {str(error).splitlines()[0]}; status says {problems(but=lost)}")
        cluster.start(lost)
        until(lambda: not problems(), 90, "production is not up")


run(main)
