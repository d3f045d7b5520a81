"""A later change of a view or a sequence ends the chance to revert a merge for good, and nobody is told.

The merge dropped a column, whose values only its revert can bring back. The revert must work, or the later change must
say that it ends the chance.

Status: fixed
"""
from lib import CONTROL, Bug, Cluster, expect, rows, run


def main():
    cluster, wrong = Cluster(), []

    def merge_a_drop(name, edit):
        cluster.sql(
            "production",
            f"CREATE TABLE {name} (id int PRIMARY KEY, memo text)",
            f"INSERT INTO {name} VALUES (1, 'the only copy')",
        )
        cluster.branch(name, f"ALTER TABLE {name} DROP memo", edit)
        cluster.merge(name)

    def judge(name, later, told):
        until = cluster.must("merge", "status", name).get("revertible_until")
        code, answer = cluster.cli("merge", "revert", name)
        if code == 0:
            expect(cluster.sql("production", f"SELECT memo FROM {name}"), [("the only copy",)], "after the revert")
        elif "revert" not in str(told):
            wrong.append(
                f"{later} told of no revert, and status says revertible until {until}, but: {answer['message']}"
            )

    merge_a_drop("invoices", "CREATE SEQUENCE numbers")
    connection = cluster.connect()
    later = "SELECT setval('numbers', 5000)" if CONTROL else "ALTER SEQUENCE numbers RESTART WITH 5000"
    rows(connection, later)
    judge("invoices", later, connection.notices)

    merge_a_drop("charges", "CREATE VIEW report AS SELECT id FROM charges")
    later = "CREATE VIEW other AS SELECT 1" if CONTROL else "DROP VIEW report"
    cluster.branch("tidy", later)
    warnings = cluster.must("merge", "request", "tidy")["warnings"]
    cluster.must("merge", "approve", "tidy")
    cluster.must("merge", "apply", "tidy", "--keep", "0")
    judge("charges", f"the merge of {later}", warnings)
    if wrong:
        raise Bug("\n".join(wrong))


run(main)
