"""Promise: nothing unapproved is applied. commands.md: `--revision` approves exactly that diff.

Trigger: two stacked branches both drop `total`. The first is merged, so the diff of the second shows only `ADD COLUMN note`, and that
is approved. The drop turns out to be a mistake and is reverted. Then the second is applied, with --keep 0.
Right: `total` stays, or the merge is refused until someone approves the drop. In the control the second branch never dropped it.

Status: fixed
"""

from lib import Bug, CONTROL, Cluster, expect, run


def main():
    cluster = Cluster(shards=1)
    cluster.sql("production", "CREATE TABLE t (id int PRIMARY KEY, total int)", "INSERT INTO t VALUES (1, 250)")
    cluster.branch("first", "ALTER TABLE t DROP COLUMN total")
    cluster.branch(
        "second", *([] if CONTROL else ["ALTER TABLE t DROP COLUMN total"]), "ALTER TABLE t ADD COLUMN note text"
    )
    cluster.merge("first")
    cluster.must("merge", "request", "second")
    diff = cluster.must("diff", "second")
    shown = [change["sql"] for change in diff["changes"]]
    print("approved:", shown)
    assert "DROP" not in str(shown)
    cluster.must("merge", "approve", "second", "--revision", str(diff["revision"]))
    cluster.must("merge", "revert", "first")
    expect(cluster.sql("production", "SELECT total FROM t"), [(250,)], "after the revert")
    code, _ = cluster.cli("merge", "apply", "second", "--keep", "0")
    columns = cluster.sql("production", "SELECT column_name FROM information_schema.columns WHERE table_name = 't'")
    if ("total",) not in columns:
        raise Bug(f"the approved diff was {shown}; apply exited {code} and dropped total; production has {columns}")
    if CONTROL or code != 3:
        expect(("note",) in columns, True, f"the approved column is there, after apply exited {code}")


run(main)
