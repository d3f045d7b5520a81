"""`branch rebase` returns once the branch is rebased (commands: Branches).

Trigger: the schema has Flyway's table, and production's gateway is paused. The branch has never run Flyway.
Right: the command ends, with its warning at most. Instead it prints nothing for as long as the gateway is silent,
though the rebase is done. With `control` the gateway answers.

Status: fixed, checked
"""

import signal
import subprocess

from lib import Bug, CONTROL, Cluster, expect, run


def main():
    cluster = Cluster(shards=1, memory="512MB")
    cluster.sql(
        "production", "CREATE TABLE flyway_schema_history (installed_rank int PRIMARY KEY, version text, script text)"
    )
    cluster.branch("b")
    if not CONTROL:
        cluster.send("production-gateway-1", signal.SIGSTOP)
    try:
        expect(cluster.cli("branch", "rebase", "b", timeout=45)[0], 0, "the exit code")
    except subprocess.TimeoutExpired:
        raise Bug("the command had not ended after 45 s")


run(main)
