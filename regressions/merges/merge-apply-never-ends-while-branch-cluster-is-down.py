"""`merge apply` ends once production has the new schema.

Trigger: the branch cluster's only node is killed after a merge is approved. The merge completes in production.
Right: the command ends and says what happened. The script allows 20 s from when production shows the new column.
With `control` the node stays up.

Status: fixed
"""

import subprocess

from lib import Bug, CONTROL, Cluster, run, until

NEW_COLUMN = "SELECT 1 FROM information_schema.columns WHERE table_name = 't' AND column_name = 'note'"


def main():
    cluster = Cluster(shards=1, memory="512MB")
    cluster.sql("production", "CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t VALUES (1)")
    cluster.branch("b", "ALTER TABLE t ADD note text")
    cluster.must("merge", "request", "b")
    cluster.must("merge", "approve", "b")
    if not CONTROL:
        cluster.kill("branch-1")
    command = subprocess.Popen([f"{cluster.home}/anabranch", "merge", "apply", "b", "--dir", cluster.dir])
    try:
        until(lambda: cluster.sql("production", NEW_COLUMN), 120, "production did not get the column")
        command.wait(20)
    except subprocess.TimeoutExpired:
        raise Bug("merge apply still waits 20 s after production got the new column") from None
    finally:
        command.kill()


run(main)
