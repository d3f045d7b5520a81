"""`merge apply` exits 0 although its merge was cancelled, if the branch has a new request by its next poll.

The command is paused for a moment, as by a slow link. The control makes no new request.

Status: fixed, checked
"""
import signal
import subprocess
import time

from lib import CONTROL, HOME, Cluster, expect, run, until


def main():
    cluster = Cluster()
    cluster.sql("production", "CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t VALUES (1)")
    cluster.branch("ahead", "ALTER TABLE t ADD a int")
    cluster.branch("tax", "ALTER TABLE t ADD tax int")
    cluster.merge("ahead", "--postpone-swap")
    cluster.must("merge", "request", "tax")
    cluster.must("merge", "approve", "tax")
    apply = subprocess.Popen([f"{HOME}/anabranch", "merge", "apply", "tax", "--dir", cluster.dir])
    try:
        until(lambda: cluster.must("merge", "status", "tax")["state"] == "queued", 60, "it was not applied")
        time.sleep(1)
        apply.send_signal(signal.SIGSTOP)
        time.sleep(1)
        cluster.must("merge", "cancel", "tax")
        if not CONTROL:
            cluster.must("merge", "request", "tax")
        apply.send_signal(signal.SIGCONT)
        code = apply.wait(60)
    finally:
        apply.kill()
    assert "tax" not in cluster.must("schema", "production")["sql"]
    expect(code, 3, "the exit code of merge apply, whose merge was cancelled")


run(main)
