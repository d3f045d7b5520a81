"""Promise: 500 branches. A node stays within its memory, and overload gives back-pressure or a refusal.

Trigger: production has 1,000 empty tables, each of 21 columns and one index. 25 branches are created, one after the other, and none is edited.
There are 8 shards on nodes of 768MB, and no fault.
Right: each `branch create` works or is refused within 45 s, and the first branch still takes a write. The control has 20 tables.

Status: fixed
"""

import subprocess
import threading

import psycopg2

from lib import Bug, CONTROL, Cluster, run


def main():
    cluster = Cluster(shards=8)
    columns = ", ".join(f"c{i} int" for i in range(20))
    cluster.sql(
        "production",
        ";".join(
            f"CREATE TABLE t{i} (id int PRIMARY KEY, {columns}); CREATE INDEX ON t{i} (c1)"
            for i in range(20 if CONTROL else 1000)
        ),
    )

    def command(*words, seconds=30):
        try:
            return cluster.cli(*words, timeout=seconds)[0]
        except subprocess.TimeoutExpired:
            return f"no answer in {seconds} s"

    def write(key):
        outcome = ["no answer in 25 s"]

        def attempt():
            try:
                outcome[0] = cluster.sql("b0", f"INSERT INTO t0 (id) VALUES ({key})")
            except psycopg2.Error as error:
                outcome[0] = error.pgcode or "cannot connect"

        thread = threading.Thread(target=attempt, daemon=True)
        thread.start()
        thread.join(25)
        return outcome[0]

    cluster.branch("b0")
    cluster.url("b0")
    for count in range(1, 25):
        created = command("branch", "create", f"b{count}", seconds=45)
        if created:
            break
    print(f"branch {count + 1} gave: {created}", flush=True)
    first = write(1)
    if first or isinstance(created, str) or not cluster.pids("branch-1"):
        was = "running" if cluster.pids("branch-1") else "dead"
        cluster.kill("branch-1")
        command("start-node", "branch-1")
        raise Bug(
            f"creating branch {count + 1} gave: {created}; a write on the first: {first}; the node was {was}. "
            f"After its restart the write: {write(2)}; the node is {'running' if cluster.pids('branch-1') else 'dead'}"
        )


run(main)
