"""A branch's later merge makes its earlier one impossible to revert, although that one's chance has not ended.

Promise: for 30 minutes a merge can be reverted. The chance ends only at `merge finish`, at its time, or at a
later swap or direct DDL on one of its tables, and that merge's request says so.
Trigger: `merge request`, `approve` and `apply` are simply run again on the merged branch, as by a repeated job
("the merge commands are safe to repeat"). That makes an empty merge. A real second merge, of another table, does the same.
Right: `merge revert`, repeated if need be, brings the dropped column back with its values.
The control merges each branch once.

Status: fixed
"""

import psycopg2

from lib import CONTROL, Cluster, expect, run


def main():
    cluster = Cluster(memory="512MB")
    for table in ("invoices", "payments", "carriers"):
        cluster.sql(
            "production",
            f"CREATE TABLE {table} (id int PRIMARY KEY, memo text)",
            f"INSERT INTO {table} SELECT i, 'memo ' || i FROM generate_series(1, 50) i",
        )
    got = {}
    for branch, table, more in (
        ("repeated", "invoices", None),
        ("second", "payments", "ALTER TABLE carriers ADD COLUMN code text"),
    ):
        cluster.branch(branch, f"ALTER TABLE {table} DROP COLUMN memo")
        first = cluster.merge(branch)["id"]
        if not CONTROL:
            if more:
                cluster.sql(branch, more)
            for step in ("request", "approve", "apply"):
                code, answer = cluster.cli("merge", step, branch)
            print(branch, "merged again:", code, answer.get("changes"), "warnings:", answer.get("warnings"))
        for _ in range(2):
            code, answer = cluster.cli("merge", "revert", branch)
            print(branch, "revert exited", code, answer.get("message") or answer.get("state"))
        if more and not CONTROL:
            columns = cluster.sql(
                "production", f"SELECT column_name FROM information_schema.columns WHERE table_name = '{table}'"
            )
            expect(columns, [("id",)], "columns after a repeated revert, which must not reach the earlier merge")
            print(
                branch,
                "revert of the first merge by its id exited",
                cluster.cli("merge", "revert", branch, "--id", str(first))[0],
            )
        try:
            got[branch] = cluster.sql("production", f"SELECT count(memo) FROM {table}")[0][0]
        except psycopg2.Error as error:
            got[branch] = error.pgcode
    expect(got, {"repeated": 50, "second": 50}, "values of the dropped column after the reverts")


run(main)
