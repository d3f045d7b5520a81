"""Branch shards that are put back from before a pause or a drop go on without it, and nothing says so.

Promise (branches.md, States): a paused branch stands still at one cut; `branch drop` drops it and frees its disk.
operating.md, When a shard waits: `branch list` says when older copies of branch shards have lost something.
Trigger: the branch node is copied, one branch is paused and another dropped, and the copy is put back.
`branch list` calls the first `paused`, with no problem, while its rows follow production. The second is not listed and
cannot be dropped, but answers queries, is fed, and keeps its disk.
Cause: the catalog compares only schema versions. `StalenessCheck.recallResume` would see that a paused branch is
being fed, but runs once a term, and a restore of branch shards starts none. Nothing looks for branches that only the shards have.
Right: the paused branch stands still, or `branch list` no longer calls it paused and sound; the dropped one is gone, or is listed
with a problem and goes when it is dropped again.
The control restarts the node on its own folder.

Status: fixed
"""

import shutil
import signal
import time

import psycopg2

from lib import Bug, CONTROL, Cluster, run

NODE = "branch-1"


def main():
    cluster = Cluster(memory="512MB")
    cluster.sql(
        "production",
        "CREATE TABLE t (id int PRIMARY KEY, n int)",
        "INSERT INTO t SELECT i, 1 FROM generate_series(1, 10) i",
    )
    cluster.branch("still")
    cluster.branch("gone", "SELECT 1")
    cluster.kill(NODE, signal.SIGTERM)
    shutil.copytree(cluster.data(NODE), f"{cluster.dir}/copy")
    cluster.start(NODE)
    cluster.must("branch", "pause", "still")
    cluster.must("branch", "drop", "gone")

    cluster.kill(NODE, signal.SIGTERM)
    if not CONTROL:
        shutil.rmtree(cluster.data(NODE))
        shutil.copytree(f"{cluster.dir}/copy", cluster.data(NODE))
    cluster.start(NODE)
    cluster.all_up()
    time.sleep(8)
    cluster.sql("production", "UPDATE t SET n = 2")
    time.sleep(4)

    wrong = []
    branches = {branch["name"]: branch for branch in cluster.must("branch", "list")["branches"]}
    if "problem" in branches.get("gone", {}):
        cluster.must("branch", "drop", "gone")
    listed = branches["still"]
    if listed["state"] == "paused" and "problem" not in listed:
        [(total,)] = cluster.sql("still", "SELECT sum(n) FROM t")
        if total != 10:
            wrong.append(f"a branch that is listed as paused at a sum of 10 has {total}")
    try:
        wrong.append(f"the dropped branch answers {cluster.sql('gone', 'SELECT sum(n) FROM t')}")
    except psycopg2.OperationalError:
        pass
    if wrong:
        raise Bug("; ".join(wrong))


run(main)
