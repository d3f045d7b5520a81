"""Promise: a merge gives each row the random value that its branch showed.

Trigger: a branch fills a column with gen_random_uuid(). Another first merges lower() of a key column.
Right: production gets the values that the branch showed, at least after the rebase that a conflict asks for.
The control lowers another column.

Status: fixed
"""
from lib import CONTROL, Cluster, expect, run

TOKENS = "SELECT id, token FROM t ORDER BY id"


def main():
    cluster = Cluster(memory="512MB")
    cluster.sql(
        "production",
        "CREATE TABLE t (id int, k text, n text, PRIMARY KEY (id, k))",
        "INSERT INTO t VALUES (1, 'A', 'A'), (2, 'b', 'b')",
    )
    column = "n" if CONTROL else "k"
    cluster.branch("lower", f"ALTER TABLE t ALTER {column} TYPE text USING lower({column})")
    cluster.branch("fill", "ALTER TABLE t ADD token uuid DEFAULT gen_random_uuid()")
    cluster.merge("lower")
    if cluster.cli("diff", "fill")[0] == 3:
        expect(cluster.cli("merge", "request", "fill")[0], 3, "the request's exit code")
        cluster.must("branch", "rebase", "fill")
    shown = cluster.sql("fill", TOKENS)
    cluster.merge("fill")
    expect(cluster.sql("production", TOKENS), shown, "production's values")


run(main)
