"""After production is put back from an older copy, `branch verify` never names the lost rows.

Promise (operating.md, When a shard waits): "the mirror may still hold them. `branch verify` names those rows."
Trigger: all replicas of a production shard (here one) are restored from a copy that is five writes old.
Right: `branch verify` exits 4 and names rows; `branch wait` does not claim a row that the branch lacks.
The control puts back a copy of the present folder, and then expects verify to exit 0.

Status: fixed, checked
"""

import shutil
import signal
import subprocess

from lib import CONTROL, Cluster, expect, run


def copy_production(cluster):
    cluster.kill("production-1", signal.SIGTERM)
    shutil.copytree(cluster.data("production-1"), f"{cluster.dir}/backup")
    cluster.must("up")


def verify(cluster, branch):
    try:
        return cluster.cli("branch", "verify", branch, timeout=45)[0]
    except subprocess.TimeoutExpired:
        return "no answer in 45 s"


def main():
    cluster = Cluster(shards=1, memory="512MB")
    cluster.sql("production", "CREATE TABLE invoices (id int PRIMARY KEY)", "INSERT INTO invoices VALUES (1)")
    cluster.branch("live")
    if not CONTROL:
        copy_production(cluster)
    cluster.sql("production", *(f"INSERT INTO invoices VALUES ({n})" for n in range(10, 15)))
    cluster.must("branch", "create", "still", "--paused")
    if CONTROL:
        copy_production(cluster)

    cluster.kill("production-1", signal.SIGTERM)
    shutil.rmtree(cluster.data("production-1"))
    shutil.copytree(f"{cluster.dir}/backup", cluster.data("production-1"))
    cluster.must("up")
    got = {"verify at once": verify(cluster, "live")}

    cluster.sql("production", "INSERT INTO invoices VALUES (50)")
    waited = cluster.cli("branch", "wait", "live", timeout=60)[0] == 0
    got["wait returns without the new row"] = waited and not cluster.sql(
        "live", "SELECT id FROM invoices WHERE id = 50"
    )

    cluster.sql("production", *(f"INSERT INTO invoices VALUES ({n})" for n in range(100, 112)))
    cluster.cli("branch", "wait", "live", timeout=60)
    print(
        "rows 10 to 14 in the paused branch and in production:",
        [
            cluster.sql(db, "SELECT count(*) FROM invoices WHERE id BETWEEN 10 AND 14")[0][0]
            for db in ("still", "production")
        ],
        "; verify now exits",
        verify(cluster, "live"),
        "and",
        verify(cluster, "still"),
    )
    expect(got, {"verify at once": 0 if CONTROL else 4, "wait returns without the new row": False}, "after the restore")


run(main)
