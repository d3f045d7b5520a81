"""A branch shows every production row that it has not replaced or deleted, also after its merge.

Trigger: the usual way to a stricter key. A developer deletes a duplicate on the branch, production deletes the same one, and
the branch narrows the key: (account, id, version) to (account, id) in `narrow`, `USING lower(email)` in `lowered`. It is merged.
Right: each new key is refused until its table is reset, and then the other row shows.
With `control` only production deletes the duplicate.

Status: fixed
"""

from lib import CONTROL, Cluster, expect, run


def main():
    cluster = Cluster(shards=1, memory="512MB")
    cluster.sql(
        "production",
        "CREATE TABLE narrow (account int, id int, version int, PRIMARY KEY (account, id, version))",
        "CREATE TABLE lowered (account int, email text, PRIMARY KEY (account, email))",
        "INSERT INTO narrow VALUES (1, 1, 1), (1, 1, 2)",
        "INSERT INTO lowered VALUES (1, 'ann'), (1, 'Ann')",
    )
    cleanup = ("DELETE FROM narrow WHERE version = 1", "DELETE FROM lowered WHERE email = 'Ann'")
    cluster.branch("b", *(() if CONTROL else cleanup))
    cluster.sql("production", *cleanup)
    cluster.must("branch", "wait", "b")
    for table, edit in (
        ("narrow", "DROP CONSTRAINT narrow_pkey, ADD PRIMARY KEY (account, id)"),
        ("lowered", "ALTER email TYPE text USING lower(email)"),
    ):
        if not CONTROL:
            cluster.refuses_new_key("b", f"ALTER TABLE {table} {edit}")
            cluster.must("branch", "reset", "b", "--table", table)
        cluster.sql("b", f"ALTER TABLE {table} {edit}")

    def check(when):
        got = [cluster.sql("b", f"SELECT * FROM {t}") for t in ("narrow", "lowered")]
        expect(
            got,
            [[(1, 1, 2)], [(1, "ann")]],
            f"{when} the merge (verify exits {cluster.cli('branch', 'verify', 'b')[0]})",
        )

    check("before")
    cluster.merge("b")
    check("after")


run(main)
