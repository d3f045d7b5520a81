"""A row deleted on a branch stays deleted.

Trigger: a branch keyed on `ver` has deleted 60,000 rows. Another branch merges a new primary key, `code` for `id`. Just after the
swap, production changes `id` in ten of these rows. That is an ordinary column by then.
Right: the rows stay deleted. They are back for good. With `control` the branch has caught up before that update.

Status: fixed
"""

import os
import threading

from lib import CONTROL, Cluster, expect, rows, run

ROWS = int(os.environ.get("ROWS", 60_000))
KEY = "ALTER TABLE t DROP CONSTRAINT t_pkey, ADD PRIMARY KEY (k, {})"


def main():
    cluster = Cluster(shards=1)
    cluster.sql(
        "production",
        "CREATE TABLE t (k int, id int, code int NOT NULL, ver int NOT NULL, PRIMARY KEY (k, id))",
        f"INSERT INTO t SELECT 1, g, g, g FROM generate_series(1, {ROWS}) g",
    )
    cluster.branch("b", KEY.format("ver"), "DELETE FROM t")
    cluster.branch("other", KEY.format("code"), "ALTER TABLE t ADD swapped int")
    production = cluster.connect()
    merge = threading.Thread(target=cluster.merge, args=("other",))
    merge.start()
    while merge.is_alive() and len(rows(production, "SELECT * FROM t WHERE k = 1 LIMIT 1")[0]) == 4:
        pass
    if CONTROL:
        merge.join()
        cluster.must("branch", "wait", "b")
    rows(production, f"UPDATE t SET id = -id WHERE k = 1 AND code > {ROWS - 10}")
    merge.join()
    cluster.must("branch", "wait", "b")
    expect(cluster.sql("b", "SELECT id FROM t"), [], "the branch's rows")


run(main)
