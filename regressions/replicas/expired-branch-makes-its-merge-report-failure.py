"""A branch that expires during its merge is dropped at the swap, so the command reports failure although production has changed.

Promise: exit code 0 means done, and 1 failed or not found; `record-migrations` copies a merged branch's history to production.
Trigger: a branch with `--expires`, whose merge (here postponed, in life also a long one) is still under way at that time.
Right: `merge swap` exits 0, since the merge is done. The control's branch expires in a day.

Status: fixed
"""

import time

from lib import CONTROL, Cluster, expect, run


def main():
    cluster = Cluster(memory="512MB")
    cluster.sql(
        "production",
        "CREATE TABLE t (id int PRIMARY KEY, price int)",
        "INSERT INTO t VALUES (1, 250)",
        "CREATE TABLE alembic_version (version_num varchar(32) PRIMARY KEY)",
    )
    cluster.must("branch", "create", "b", "--expires", "1d" if CONTROL else "15s")
    cluster.sql(
        "b", "ALTER TABLE t ALTER price TYPE bigint USING price * 100", "INSERT INTO alembic_version VALUES ('cents')"
    )
    cluster.merge("b", "--postpone-swap")
    time.sleep(18)
    code, answer = cluster.cli("merge", "swap", "b")
    expect(cluster.sql("production", "SELECT price FROM t"), [(25000,)], "production after the swap")
    recorded = cluster.cli("record-migrations", "b")
    print(code, answer.get("message"), recorded, cluster.sql("production", "SELECT * FROM alembic_version"))
    expect(code, 0, f"production was changed; `merge swap` said {answer.get('message')!r}, and its exit code")


run(main)
