"""A long enum counts towards the schema's limit for each column, so few tables that use one fit.

Trigger: tables with two columns of an enum of 249 values, on nodes of 768MB with four shards.
Right: 600 fit, and every node lives through a merge that adds a value beside an older branch.
In the control the enum has five values.

Status: open, unchecked
"""
import psycopg2

from lib import CONTROL, Bug, Cluster, expect, run

TABLES = 600
TABLE = "CREATE TABLE t{} (id int PRIMARY KEY, origin country DEFAULT 'AA', destination country);"


def main():
    cluster = Cluster(shards=4)
    codes = ", ".join(f"'{chr(65 + i // 26)}{chr(65 + i % 26)}'" for i in range(5 if CONTROL else 249))
    cluster.sql("production", f"CREATE TYPE country AS ENUM ({codes})")
    for made in range(0, TABLES, 25):
        try:
            cluster.sql("production", "".join(TABLE.format(made + n) for n in range(25)))
        except psycopg2.errors.ProgramLimitExceeded as error:
            raise Bug(f"after {made} tables: {error}".strip())
    cluster.branch("older")
    cluster.branch("more", "ALTER TYPE country ADD VALUE 'ZZ'")
    cluster.merge("more")
    cluster.must("branch", "wait", "older")
    expect([node["id"] for node in cluster.nodes() if not node["up"]], [], "the nodes that have ended")


run(main)
