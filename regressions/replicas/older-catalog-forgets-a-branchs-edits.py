"""A catalog that is older only by a branch's DDL is not noticed: `diff` hides that DDL, and the merge leaves it out with exit 0.

Promise: a catalog put back from older copies refuses every change, and `status` says so; the diff is the branch's net change;
a merge never applies part of a branch's schema.
Trigger: the catalog's folder is restored from a copy that is one ALTER TABLE of a branch old.
Right: the catalog refuses, or the merge brings both columns. The control's copy is made after the second ALTER.

Status: fixed
"""

import shutil
import signal
import subprocess

from lib import CONTROL, Cluster, expect, run


COLUMNS = "SELECT column_name FROM information_schema.columns WHERE table_name = 't' ORDER BY 1"


def copy(cluster):
    cluster.kill("catalog-1", signal.SIGTERM)
    shutil.copytree(cluster.data("catalog-1"), f"{cluster.dir}/backup")
    cluster.must("up")


def main():
    cluster = Cluster(memory="512MB")
    cluster.sql("production", "CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t VALUES (1)")
    cluster.branch("b", "ALTER TABLE t ADD COLUMN first int")
    if not CONTROL:
        copy(cluster)
    cluster.sql("b", "ALTER TABLE t ADD COLUMN second int")
    if CONTROL:
        copy(cluster)
    cluster.kill("catalog-1", signal.SIGTERM)
    shutil.rmtree(cluster.data("catalog-1"))
    shutil.copytree(f"{cluster.dir}/backup", cluster.data("catalog-1"))
    if cluster.cli("up")[0] or "problem" in cluster.must("branch", "list")["branches"][0]:
        return
    branch = cluster.sql("b", COLUMNS)
    print("diff:", cluster.cli("diff", "b")[1].get("changes"))
    if cluster.cli("merge", "request", "b")[0]:
        return
    cluster.must("merge", "approve", "b")
    try:
        code, answer = cluster.cli("merge", "apply", "b", timeout=40)
        print("merge apply:", code, answer.get("state"), answer.get("warnings"), answer.get("message"))
    except subprocess.TimeoutExpired:
        print("merge apply: no answer in 40 s")
    expect(cluster.sql("production", COLUMNS), branch, "production's columns after the merge")


run(main)
