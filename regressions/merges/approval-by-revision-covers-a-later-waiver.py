"""An approval by revision also approves a `--without-rows` that came after the review.

Promise: an approval covers what was shown and nothing more; the approver is warned of a check that was set aside; `--revision`
protects an approver "whenever somebody else can request again meanwhile" (docs/access-control.md, docs/merging.md).
Trigger: the approver reads the request and its revision. Then the developer backfills on the branch and requests again with
--without-rows. Then `merge approve --revision` with the revision that was read.
Right: exit 3, as the same request just after the approval would undo it. The control approves first, and the merge is then unapproved.

Status: fixed
"""

from lib import Bug, CONTROL, Cluster, run


def main():
    cluster = Cluster(shards=1, memory="512MB")
    cluster.sql("production", "CREATE TABLE t (id int PRIMARY KEY, dollars int)", "INSERT INTO t VALUES (1, 7)")
    cluster.branch("b", "ALTER TABLE t ADD cents bigint NOT NULL DEFAULT 0")
    read = cluster.must("merge", "request", "b")
    approve = ("merge", "approve", "b", "--revision", str(read["revision"]))
    if CONTROL:
        cluster.must(*approve)
    cluster.sql("b", "UPDATE t SET cents = dollars * 100")
    waived = cluster.must("merge", "request", "b", "--without-rows")
    if not CONTROL:
        cluster.cli(*approve)
    code, merge = cluster.cli("merge", "apply", "b")
    if code != 3:
        raise Bug(
            f"the approver saw the warnings {read['warnings']}, and the merge is {merge['state']} with {waived['warnings']}"
        )


run(main)
