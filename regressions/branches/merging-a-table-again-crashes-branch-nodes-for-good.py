"""Promise: no merge, revert, pause or resume stops the branch cluster, and a branch's diff and rebase answer.

Trigger, with no fault: branch `feature` creates a table and merges. One of its own rows does not fit a constraint that
production gained meanwhile, so it keeps its own schema, with a warning, as documented. Two branches are then made, and
one is paused. The merge is reverted, `feature` is merged again, and the paused branch is resumed.
Right: every node stays up, and every branch answers. Refusing the second merge is right too.
With `control` the own row fits, and `feature` is rebased and creates the table anew before its second merge.

Status: fixed
"""

import os
import subprocess
import time

from lib import Bug, CONTROL, Cluster, expect, run


def main():
    cluster = Cluster(shards=1, replicas=int(os.environ.get("REPLICAS", "1")), memory="512MB")
    create = "CREATE TABLE notes (id int PRIMARY KEY, body text)"
    cluster.sql(
        "production", "CREATE TABLE users (id int PRIMARY KEY, email text)", "INSERT INTO users VALUES (1, 'a')"
    )
    cluster.branch("unrelated", "INSERT INTO users VALUES (7, 'own row')")
    cluster.branch("feature", create, "INSERT INTO users VALUES (2, %s)" % ("'b'" if CONTROL else "NULL"))
    cluster.branch("strict", "ALTER TABLE users ALTER email SET NOT NULL")
    cluster.merge("strict")
    cluster.merge("feature")
    cluster.branch("live")
    cluster.must("branch", "create", "paused", "--paused")

    cluster.must("merge", "revert", "feature")
    if CONTROL:
        cluster.must("branch", "rebase", "feature")
        cluster.sql("feature", create)
    if cluster.cli("merge", "request", "feature")[0] != 3:
        cluster.must("merge", "approve", "feature")
        cluster.must("merge", "apply", "feature")

    wrong = []
    for words in (("diff", "live"), ("branch", "rebase", "live")):
        code, answer = cluster.cli(*words)
        if code not in (0, 3):
            wrong.append(f"`{' '.join(words)}` exits {code}: {answer['message']}")
    nodes = [node["id"] for node in cluster.nodes() if node["cluster"] == "branch" and node["role"] == "shard"]
    try:
        cluster.cli("branch", "resume", "paused", timeout=15)
    except subprocess.TimeoutExpired:
        wrong.append("`branch resume` does not return")
    dead = [node for node in nodes if not cluster.pids(node)]
    if dead:
        for node in dead:
            cluster.cli("start-node", node)
        time.sleep(15)
        wrong.append(
            f"{dead} exited, and after a restart {[node for node in nodes if not cluster.pids(node)]} exited again"
        )
    if wrong:
        raise Bug("; ".join(wrong))
    expect(cluster.sql("unrelated", "SELECT id FROM users ORDER BY id"), [(1,), (7,)], "the unrelated branch")


run(main)
