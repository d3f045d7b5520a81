"""A request is refused if the branch filled a new column of production's rows, also while an upgrade is under way.

A migration adds a column and fills it row by row, as an ORM does. Either release alone refuses the request. Here
the branch node runs the new one and the catalog still 0.4.0. The control restarts the branch node on 0.4.0.
RELEASED_040 names a built release 0.4.0.

Status: fixed
"""
import os

from lib import CONTROL, HOME, Bug, Cluster, expect, run

OLD = os.environ["RELEASED_040"]


def main():
    cluster = Cluster(home=OLD)
    cluster.sql(
        "production",
        "CREATE TABLE prices (id int PRIMARY KEY, dollars int)",
        "INSERT INTO prices VALUES (1, 10), (2, 20), (3, 30)",
    )
    cluster.home = OLD if CONTROL else HOME
    cluster.must("restart", "branch-1")
    cluster.branch(
        "cents",
        "ALTER TABLE prices ADD cents int",
        *[f"UPDATE prices SET cents = {key * 1000} WHERE id = {key}" for key in (1, 2, 3)],
    )
    code, answer = cluster.cli("merge", "request", "cents")
    print(code, answer)
    if code == 0:
        cluster.must("merge", "approve", "cents")
        cluster.must("merge", "apply", "cents")
        left = cluster.sql("production", "SELECT * FROM prices ORDER BY id")
        raise Bug(f"merged with no --without-rows, and production has {left}")
    expect(code, 3, "the request's exit code")


run(main)
