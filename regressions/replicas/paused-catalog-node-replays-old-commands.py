"""A catalog node that was paused runs, as it wakes, the commands that the command line had long since finished through another node.

Promise: pausing a node may cost time, never a right answer; one idempotency key is one command; an approval covers one revision,
and nothing unapproved is applied; a removed user stays removed.
Trigger: catalog-1 is paused. Only the command line is used, and each command is given once and exits 0. Then catalog-1 wakes.
Right: nothing changes as it wakes. The control kills catalog-1 instead, and starts it again.

Status: fixed
"""

import os
import signal
import subprocess
import time

from lib import CONTROL, Cluster, HOME, PORT, expect, run, until


def main():
    cluster = Cluster(shards=1, replicas=3, memory="512MB")
    cluster.sql("production", "CREATE TABLE t (id int PRIMARY KEY, amount int)", "INSERT INTO t VALUES (1, 250)")
    cluster.send("catalog-1", signal.SIGTERM)  # So that it follows.
    until(lambda: not cluster.pids("catalog-1"), 60, "catalog-1 did not stop")
    cluster.must("up")
    cluster.branch("b", "ALTER TABLE t ADD COLUMN note text")
    cluster.must("merge", "request", "b")
    cluster.must("user", "add", "ana", "--role", "developer")
    if CONTROL:
        cluster.kill("catalog-1")
    else:
        cluster.send("catalog-1", signal.SIGSTOP)

    cluster.must("merge", "approve", "b")
    cluster.must("user", "roles", "ana", "--role", "administrator")
    token = cluster.must("user", "add", "billing", "--role", "application")["token"]
    # What follows goes to the other nodes directly, as it would from people who list them in another order.
    others = {
        "ANABRANCH_SERVER": f"http://127.0.0.1:{PORT + 11},http://127.0.0.1:{PORT + 12}",
        "ANABRANCH_TOKEN": open(f"{cluster.dir}/credentials/admin.token").read(),
    }

    def elsewhere(*words):
        subprocess.run([f"{HOME}/anabranch", *words], env={**os.environ, **others}, check=True, capture_output=True)

    elsewhere("user", "roles", "ana", "--role", "developer")
    cluster.sql("b", "ALTER TABLE t DROP COLUMN amount")
    elsewhere("merge", "request", "b")

    if CONTROL:
        cluster.start("catalog-1")
    else:
        cluster.send("catalog-1", signal.SIGCONT)
    cluster.all_up()
    time.sleep(3)
    found = {
        "ana's roles": next(u["roles"] for u in cluster.must("user", "list")["users"] if u["name"] == "ana"),
        "exit code of `user me` with billing's token": cluster.cli("user", "me", env={"ANABRANCH_TOKEN": token})[0],
        "exit code of applying the DROP COLUMN that nobody approved": cluster.cli("merge", "apply", "b")[0],
    }
    print("production now has", cluster.sql("production", "SELECT * FROM t"))
    expect(found, dict(zip(found, (["developer"], 0, 3))), "after catalog-1 woke")


run(main)
