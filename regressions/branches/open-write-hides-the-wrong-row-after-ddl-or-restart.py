"""A committed DELETE or UPDATE on a branch hides the key that it found, and no other.

The branch has its own primary key, (a, code) for
production's (a, id), and keeps `id`. A transaction deletes row 1 and updates row 2. Production changes `code` in both, and gives row 1's
old code to row 3.
Trigger: before the COMMIT, another session adds a column to the branch's table (`ddl`), or the branch node restarts cleanly (`restart`).
Right: code 10 is gone, code 20 has the branch's value, and codes 11 and 21 show; or the COMMIT fails with 40001. With `control` neither happens.

Status: fixed
"""

import signal

import psycopg2

from lib import Bug, CONTROL, Cluster, rows, run


def main():
    cluster, wrong = Cluster(shards=1, memory="512MB"), []
    for t in ("ddl", "restart"):
        cluster.sql(
            "production",
            f"CREATE TABLE {t} (a int, id int, code int NOT NULL, v text, PRIMARY KEY (a, id))",
            f"INSERT INTO {t} VALUES (1, 1, 10, 'production'), (1, 2, 20, 'production'), (1, 3, 30, 'production')",
        )
        cluster.branch(t, f"ALTER TABLE {t} DROP CONSTRAINT {t}_pkey, ADD PRIMARY KEY (a, code)")
        branch = cluster.connect(t)
        rows(branch, "BEGIN", f"DELETE FROM {t} WHERE id = 1", f"UPDATE {t} SET v = 'branch' WHERE id = 2")
        cluster.sql(
            "production", f"UPDATE {t} SET code = code + 1 WHERE id IN (1, 2)", f"UPDATE {t} SET code = 10 WHERE id = 3"
        )
        cluster.must("branch", "wait", t)
        if not CONTROL and t == "ddl":
            cluster.sql(t, f"ALTER TABLE {t} ADD note text")
        elif not CONTROL:
            cluster.kill("branch-1", signal.SIGTERM)
            cluster.start("branch-1")
        try:
            rows(branch, "COMMIT")
        except psycopg2.errors.SerializationFailure:
            continue
        got = rows(branch, f"SELECT code, v FROM {t} ORDER BY code")
        if got != [(11, "production"), (20, "branch"), (21, "production")]:
            wrong.append(f"{t}: the branch shows {got}")
    if wrong:
        raise Bug("; ".join(wrong))


run(main)
