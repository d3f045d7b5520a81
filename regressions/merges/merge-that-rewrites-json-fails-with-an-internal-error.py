"""A merge that updates a `json` column, or converts one to `json`, is approved and then ends in an internal error.

Status: fixed
"""
from lib import CONTROL, Bug, Cluster, expect, run

JSON = "jsonb" if CONTROL else "json"


def main():
    cluster, wrong = Cluster(), []
    for table, old, edit in (
        ("updated", JSON, "UPDATE updated SET settings = '{}' WHERE settings IS NULL"),
        (
            "converted",
            "text",
            f"ALTER TABLE converted ALTER settings TYPE {JSON} USING coalesce(settings, '{{}}')::{JSON}",
        ),
    ):
        cluster.sql(
            "production",
            f"CREATE TABLE {table} (id int PRIMARY KEY, settings {old})",
            f"INSERT INTO {table} VALUES (1, '[1]'), (2, NULL)",
        )
        cluster.branch(table, "SET anabranch.migration = on", edit)
        cluster.must("merge", "request", table)
        cluster.must("merge", "approve", table)
        code, answer = cluster.cli("merge", "apply", table)
        query = f"SELECT settings::text FROM {table} ORDER BY id"
        if code:
            wrong.append(f"{edit}: exit {code}, {answer.get('problem', answer)['message']}")
            continue
        expect(cluster.sql("production", query), [("[1]",), ("{}",)], "after the merge")
        cluster.must("merge", "revert", table)
        expect(cluster.sql("production", query), [("[1]",), (None,)], "after the revert")
    if wrong:
        raise Bug("; ".join(wrong))


run(main)
