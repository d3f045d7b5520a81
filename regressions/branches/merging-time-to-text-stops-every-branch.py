"""A merge that turns a `time` column into text must leave the other branches fed.

Trigger: a branch from before the merge, and one write to that table in production. The merge keeps nothing for a
revert, so production itself goes on.
Right: the older branch shows the new row, or is rebased, and a new branch starts. `control` uses an `interval`.

Status: fixed
"""
import subprocess

from lib import CONTROL, Bug, Cluster, expect, run


def main():
    cluster = Cluster(shards=1)
    cluster.sql(
        "production",
        f"CREATE TABLE depots (id int PRIMARY KEY, opens {'interval' if CONTROL else 'time'})",
        "INSERT INTO depots VALUES (1, '08:00')",
    )
    cluster.branch("older")
    cluster.branch("hours", "ALTER TABLE depots ALTER opens TYPE text")
    cluster.merge("hours", "--keep", "0s")
    cluster.sql("production", "INSERT INTO depots VALUES (2, '09:00:00')")
    for words in (("wait", "hours"), ("wait", "older"), ("create", "newer")):
        try:
            cluster.must("branch", *words, timeout=30)
        except (subprocess.TimeoutExpired, RuntimeError):
            problems = {each["name"]: each.get("problem") for each in cluster.must("branch", "list")["branches"]}
            raise Bug(f"branch {' '.join(words)} did not succeed in 30 s: {problems}") from None
    expect(
        cluster.sql("older", "SELECT opens::text FROM depots ORDER BY id"),
        [("08:00:00",), ("09:00:00",)],
        "the older branch's rows",
    )


run(main)
