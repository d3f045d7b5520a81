"""After production has lost writes, dropping every branch does not give a new mirror while a change of key can be reverted.

Promise: "Drop every branch, so that the next one copies production afresh" (docs/operating.md, and the message of `branch list`).
Trigger: a merge changed a primary key and is kept (for up to 30 days). Production is put back from a copy made after it.
Right: once every branch is dropped, `branch create` works. The control's merge adds a column.

Status: fixed
"""

import shutil
import time

from lib import Bug, CONTROL, Cluster, run


def main():
    cluster = Cluster(shards=1, memory="512MB")
    cluster.sql("production", "CREATE TABLE t (id int PRIMARY KEY, n int NOT NULL)", "INSERT INTO t VALUES (1, 1)")
    cluster.branch(
        "b", "ALTER TABLE t " + ("ADD note text" if CONTROL else "DROP CONSTRAINT t_pkey, ADD PRIMARY KEY (id, n)")
    )
    cluster.merge("b", "--keep", "30d")
    cluster.must("down")
    shutil.copytree(cluster.data("production-1"), f"{cluster.dir}/backup")
    cluster.must("up")
    cluster.sql("production", *(f"INSERT INTO t (id, n) VALUES ({n}, 1)" for n in range(2, 12)))
    cluster.must("branch", "wait", "b")
    cluster.must("down")
    shutil.rmtree(cluster.data("production-1"))
    shutil.copytree(f"{cluster.dir}/backup", cluster.data("production-1"))
    cluster.must("up")
    cluster.must("branch", "drop", "b")
    for _ in range(3):
        time.sleep(2)
        code, answer = cluster.cli("branch", "create", "fresh", timeout=60)
        if not code:
            return
    raise Bug(
        f"with the branches {cluster.must('branch', 'list')['branches']}, branch create says: {answer['message']}"
    )


run(main)
