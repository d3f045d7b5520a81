"""A user who is developer and approver requests another's open merge again with `--without-rows`, and approves that request.

Promise: only an administrator approves a merge that they requested.
Trigger: the merge is already open when the second user requests it. Right: `merge approve` is forbidden.
In the control the second user's request is the first.

Status: fixed
"""

import os
import subprocess

from lib import CONTROL, Cluster, HOME, PORT, expect, run


def main():
    cluster = Cluster(shards=1, memory="512MB")
    token = cluster.must("user", "add", "ana", "--role", "developer,approver")["token"]

    def ana(*words):
        command = [f"{HOME}/anabranch", *words, "--server", f"http://127.0.0.1:{PORT + 10}"]
        return subprocess.run(command, env={**os.environ, "ANABRANCH_TOKEN": token}, capture_output=True).returncode

    cluster.sql("production", "CREATE TABLE t (id int PRIMARY KEY, dollars int)", "INSERT INTO t VALUES (1, 7)")
    cluster.branch("b", "ALTER TABLE t ADD cents bigint")
    if not CONTROL:
        cluster.must("merge", "request", "b")
    cluster.sql("b", "UPDATE t SET cents = dollars * 100")
    expect(ana("merge", "request", "b", "--without-rows"), 0, "the request")
    code = ana("merge", "approve", "b")
    print([(entry["user"], entry["action"], entry["detail"]) for entry in cluster.must("audit")["entries"][:2]])
    expect(code, 1, "the exit code of approving one's own request")


run(main)
