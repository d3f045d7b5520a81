"""A recording that dies between its commit and its note can later list a migration again that production has rolled back.

Trigger: the command dies just after its commit, at a failpoint. The migration is rolled back on production, at first with
no change of schema. The first command, which had failed, is then repeated.
Right: the history stays empty. In the control the first command ends by itself.

Status: fixed
"""
import pathlib

from lib import CONTROL, Cluster, expect, run

HISTORY = "SELECT name FROM sequelizemeta"


def main():
    cluster = Cluster(shards=1, memory="512MB")
    cluster.sql(
        "production", "CREATE TABLE sequelizemeta (name text PRIMARY KEY)", "CREATE TABLE invoices (id int PRIMARY KEY)"
    )
    cluster.branch("up", "ALTER TABLE invoices ADD tax int", "INSERT INTO sequelizemeta VALUES ('tax')")
    cluster.merge("up")
    if not CONTROL:
        pathlib.Path(cluster.dir, "recording.committed").write_text("crash")
    code, _ = cluster.cli("record-migrations", "up", env={"ANABRANCH_FAILPOINTS": cluster.dir})
    assert (code, cluster.sql("production", HISTORY)) == (0 if CONTROL else 137, [("tax",)])
    for undo in ("DELETE FROM sequelizemeta", "ALTER TABLE invoices DROP tax"):
        cluster.sql("production", undo)
        code, _ = cluster.cli("record-migrations", "up")
        expect(cluster.sql("production", HISTORY), [], f"after {undo} and exit {code}, the history")


run(main)
