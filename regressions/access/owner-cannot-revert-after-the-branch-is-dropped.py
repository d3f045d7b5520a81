"""A branch's owner may not revert or finish its merge once the branch is dropped, if another user requested it.

The control keeps the branch.

Status: fixed
"""
from lib import CONTROL, Bug, Cluster, run


def main():
    cluster = Cluster()
    cluster.sql("production", "CREATE TABLE t (id int PRIMARY KEY, v int)", "INSERT INTO t VALUES (1, 5)")
    owner, ci = (
        {"ANABRANCH_TOKEN": cluster.must("user", "add", name, "--role", "developer")["token"]} for name in ("ana", "ci")
    )
    cluster.must("branch", "create", "tidy", env=owner)
    cluster.sql("tidy", "ALTER TABLE t DROP v")
    cluster.must("merge", "request", "tidy", env=ci)
    cluster.must("merge", "approve", "tidy")
    cluster.must("merge", "apply", "tidy", env=owner)
    if not CONTROL:
        cluster.must("branch", "drop", "tidy", env=owner)
    code, answer = cluster.cli("merge", "revert", "tidy", env=owner)
    if code:
        raise Bug(f"the owner, who applied the merge, cannot revert it: {answer}")


run(main)
