"""`merge approve BRANCH`, as the manual's examples give it, approves a DROP TABLE that was requested after the approver read the diff.

Trigger: the developer adds DDL and requests again between the approver's `diff` and `merge approve`.
Right: the table is not dropped on that approval. The control gives --revision.

Status: fixed
"""
from lib import CONTROL, Cluster, expect, run


def main():
    cluster = Cluster(memory="512MB")
    cluster.sql("production", "CREATE TABLE t (id int PRIMARY KEY)", "CREATE TABLE payments (id int PRIMARY KEY)")
    developer, approver = (
        {"ANABRANCH_TOKEN": cluster.must("user", "add", role, "--role", role)["token"]}
        for role in ("developer", "approver")
    )
    cluster.must("branch", "create", "b", env=developer)
    cluster.sql("b", "ALTER TABLE t ADD memo text")
    cluster.must("merge", "request", "b", env=developer)
    read = cluster.must("diff", "b", env=approver)
    cluster.sql("b", "DROP TABLE payments")
    cluster.must("merge", "request", "b", env=developer)
    cluster.cli("merge", "approve", "b", *(("--revision", str(read["revision"])) if CONTROL else ()), env=approver)
    cluster.cli("merge", "apply", "b", "--keep", "0", env=developer)
    tables = cluster.sql("production", "SELECT tablename FROM pg_tables WHERE schemaname = 'public' ORDER BY 1")
    expect(
        tables, [("payments",), ("t",)], f"the tables, after the approver read {[c['sql'] for c in read['changes']]}"
    )


run(main)
