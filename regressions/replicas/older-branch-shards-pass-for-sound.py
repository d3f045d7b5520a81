"""Branch shards that were put back from older copies lack a branch's DDL, and `branch list` calls that branch sound.

Promise: `problem` says what is wrong with a branch, and mismatches of catalog and shards are reported (CHANGELOG 0.3.0).
Trigger: the branch node's folder is copied, the branch gets a column, and the copy is put back. All nodes are stopped for both.
Right: the branch has the column that `diff` shows, or a `problem`. The control copies after the DDL.

Status: fixed
"""

import shutil
import time

from lib import Bug, CONTROL, Cluster, run


def main():
    cluster = Cluster(shards=1, memory="512MB")
    cluster.sql("production", "CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t VALUES (1)")
    edit = "ALTER TABLE t ADD x int DEFAULT 4"
    cluster.branch("b", *([edit] if CONTROL else []))
    cluster.must("down")
    shutil.copytree(cluster.data("branch-1"), f"{cluster.dir}/backup")
    if not CONTROL:
        cluster.must("up")
        cluster.sql("b", edit)
        cluster.must("down")
    shutil.rmtree(cluster.data("branch-1"))
    shutil.copytree(f"{cluster.dir}/backup", cluster.data("branch-1"))
    cluster.must("up")
    time.sleep(5)
    branch = cluster.must("branch", "list")["branches"][0]
    if not branch.get("problem") and (found := cluster.sql("b", "SELECT * FROM t")) != [(1, 4)]:
        changes = [change["sql"] for change in cluster.must("diff", "b")["changes"]]
        raise Bug(f"b is {branch['state']} with no problem, its diff is {changes}, and its rows are {found}")


run(main)
