"""Promise: `branch list` and `branch status` answer for a held branch, and no merge stops the branch cluster.

Trigger, with no fault: branch `old` has an own row, so it holds as `needs_rebase` when production recodes a column with
a CASE of 60 arms. Production recodes that column once more, and later drops the table. Nobody touches `old`,
or `asked`, which is held too and has an open request.
Right: the commands answer, and every node stays up. With `control` each CASE has 6 arms.

Status: fixed, checked
"""

import time

from lib import Bug, CONTROL, Cluster, expect, run


def main():
    cluster = Cluster(shards=1, memory="512MB")
    cluster.sql("production", "CREATE TABLE t (id int PRIMARY KEY, code int)", "INSERT INTO t VALUES (1, 1)")
    cluster.branch("old", "INSERT INTO t VALUES (7, 7)")
    cluster.branch("asked", "CREATE TABLE u (id int PRIMARY KEY)", "INSERT INTO t VALUES (8, 8)")
    cluster.must("merge", "request", "asked", "--without-rows")
    cluster.branch("work")
    for step in (1, 2):
        arms = " ".join(f"WHEN code = {n} THEN {n + step}" for n in range(6 if CONTROL else 60))
        cluster.sql("work", f"ALTER TABLE t ALTER code TYPE int USING CASE {arms} END")
        cluster.merge("work")

    wrong = []
    for words in (("branch", "list"), ("branch", "status", "old")):
        code, answer = cluster.cli(*words)
        if code:
            wrong.append(f"`{' '.join(words)}` exits {code}: {answer['message']}")
    cluster.sql("work", "DROP TABLE t")
    cluster.merge("work", "--no-wait")
    time.sleep(15)
    if not cluster.pids("branch-1"):
        cluster.cli("start-node", "branch-1")
        time.sleep(15)
        wrong.append(
            "branch-1 exited at the DROP TABLE" + ("" if cluster.pids("branch-1") else ", and again after a restart")
        )
    if wrong:
        raise Bug("; ".join(wrong))
    expect(cluster.sql("old", "SELECT id FROM t WHERE id = 7"), [(7,)], "the own row")


run(main)
