"""Until `upgrade finish`, the last release can go on over all that this release leaves of branches and backfills.

The new release makes a branch with an index and own writes, resets a table of it, and stops a backfill half way. That
leaves a replica's notes of digests, the branch's record of writes, and the backfill's row for the whole. Every node then
goes back. The control stays on the new release.

Status: fixed
"""
import glob

from lib import CONTROL, HOME, LAST, Cluster, expect, released, run

OLD = released(LAST)
UPDATE = "UPDATE t SET n = n + 1"


def switch_to(cluster, home):
    cluster.must("down")
    cluster.home = home
    cluster.must("up")


def main():
    cluster = Cluster(home=OLD)
    cluster.sql(
        "production",
        "CREATE TABLE t (id int PRIMARY KEY, n int)",
        "CREATE TABLE notes (id int PRIMARY KEY)",
        "INSERT INTO t SELECT g, CASE g WHEN 1500 THEN 2147483647 ELSE 0 END FROM generate_series(1, 2000) g",
    )
    switch_to(cluster, HOME)
    cluster.branch(
        "b",
        "INSERT INTO notes VALUES (1)",
        "CREATE UNIQUE INDEX ON t (id, n)",
        "ALTER TABLE t ADD cents int",
        "UPDATE t SET cents = 5 WHERE id = 1",
    )
    cluster.must("branch", "reset", "b", "--table", "notes")
    expect(cluster.cli("backfill", UPDATE)[0], 1, "the exit code at the row that fails")
    cluster.sql("production", "UPDATE t SET n = 0 WHERE id = 1500")
    whole = cluster.sql("production", "SELECT count(*) FROM anabranch.anabranch_backfills WHERE part = -1")
    assert whole == [(1,)] and glob.glob(f"{cluster.data('branch-1')}/**/branch-digests", recursive=True)

    for home in (HOME if CONTROL else OLD), HOME:
        switch_to(cluster, home)
        expect(cluster.must("backfill", UPDATE)["rows_changed"], 2000, "the rows that the backfill reports")
        expect(cluster.sql("production", "SELECT n, count(*) FROM t GROUP BY n"), [(1, 2000)], "the rows")
        expect(cluster.sql("b", "SELECT id FROM t WHERE cents = 5"), [(1,)], "the branch's own row")
        cluster.must("branch", "verify", "b")
        expect(cluster.cli("merge", "request", "b")[0], 3, "the exit code of a request that leaves a fill behind")


run(main)
