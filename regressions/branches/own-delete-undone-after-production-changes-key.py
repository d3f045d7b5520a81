"""Promise: a row that a branch deleted or replaced stays so "whatever production does", and the branch shows
every other row of production's.

Trigger: another branch merges a new primary key, (a, id) to (a, code). The older branches keep (a, id).
  live:   production then changes `code` in a row that the branch had deleted, and gives the old code to a new row.
  paused: production makes such changes before the merge, while the branch is paused. It is resumed afterwards.
Right: row 1 stays deleted, and no other row is missing unless it is listed as a misfit. Holding the branch as
`needs_rebase` is right too. With `control` the merge adds a column and leaves the key alone.

Status: fixed
"""

from lib import Bug, CONTROL, Cluster, run


def main():
    cluster = Cluster(shards=1, memory="512MB")
    for table in ("live", "paused"):
        cluster.sql(
            "production",
            f"CREATE TABLE {table} (a int, id int, code int NOT NULL, PRIMARY KEY (a, id))",
            f"INSERT INTO {table} VALUES (1, 1, 10), (1, 2, 20), (1, 3, 30)",
        )
    for name in ("live", "paused"):
        cluster.branch(name, f"DELETE FROM {name} WHERE id = 1")

    def reuse_code(table):
        cluster.sql(
            "production", f"UPDATE {table} SET code = 11 WHERE id = 1", f"INSERT INTO {table} VALUES (1, 4, 10)"
        )

    cluster.must("branch", "pause", "paused")
    reuse_code("paused")
    cluster.branch(
        "other",
        *(
            f"ALTER TABLE {t} ADD note text"
            if CONTROL
            else f"ALTER TABLE {t} DROP CONSTRAINT {t}_pkey, ADD PRIMARY KEY (a, code)"
            for t in ("live", "paused")
        ),
    )
    cluster.merge("other")
    cluster.must("branch", "wait", "other")
    cluster.cli("branch", "wait", "live")
    reuse_code("live")
    cluster.must("branch", "resume", "paused")

    wrong = []
    for name in ("live", "paused"):
        if cluster.cli("branch", "wait", name)[0] == 3:
            continue
        ids = [id for id, in cluster.sql(name, f"SELECT id FROM {name} ORDER BY id")]
        misfits = cluster.must("branch", "misfits", name)["total"]
        if 1 in ids or (ids != [2, 3, 4] and not misfits):
            wrong.append(
                f"branch {name} shows ids {ids}, right is [2, 3, 4] "
                f"({misfits} misfits, verify exits {cluster.cli('branch', 'verify', name)[0]})"
            )
    if wrong:
        raise Bug("; ".join(wrong))


run(main)
