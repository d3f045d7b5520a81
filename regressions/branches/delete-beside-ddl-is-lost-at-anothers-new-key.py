"""A branch's writes hide the keys that they found, also if their transaction holds DDL.

Trigger: a branch has a key of its own, (account, code). A transaction there deletes two rows, updates another, and alters
another table. Production changes `ref` in all three. Once the transaction's rows are prepared, and before its
DDL swaps, another branch merges the key (account, ref). The failpoint `ddl.rows-prepared` holds the gateway for that time.
Right: one row is gone and one is updated. Row 2, whose `code` production has changed after its delete, is another row and shows.
With `control` the commit ends before the merge.

Status: fixed
"""

import os
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg2

from lib import CONTROL, Cluster, expect, rows, run, until

KEY = "ALTER TABLE t DROP CONSTRAINT t_pkey, ADD PRIMARY KEY (account, %s)"
NEW_KEY = "SELECT 1 FROM information_schema.key_column_usage WHERE table_name = 't' AND column_name = 'ref'"
POINT = "ddl.rows-prepared"


def main():
    with ThreadPoolExecutor() as pool, tempfile.TemporaryDirectory() as name:
        os.environ["ANABRANCH_FAILPOINTS"] = name
        folder = Path(name)
        cluster = Cluster(shards=1)
        cluster.sql(
            "production",
            "CREATE TABLE t (account int, id int, ref int NOT NULL, code int NOT NULL, v int, PRIMARY KEY (account, id))",
            "CREATE TABLE side (id int PRIMARY KEY)",
            "INSERT INTO t VALUES (1, 1, 7, 10, 0), (1, 2, 8, 20, 0), (1, 3, 6, 30, 0)",
        )
        cluster.branch("b", KEY % "code")
        cluster.branch("other", KEY % "ref")
        cluster.merge("other", "--postpone-swap")
        writer = cluster.connect("b")
        rows(
            writer,
            "BEGIN",
            "DELETE FROM t WHERE code IN (10, 20)",
            "UPDATE t SET v = 1 WHERE id = 3",
            "ALTER TABLE side ADD note text",
        )
        cluster.sql("production", "UPDATE t SET ref = ref + 100", "UPDATE t SET code = 21 WHERE id = 2")
        cluster.must("branch", "wait", "b")
        (folder / "draft").write_text("freeze")
        (folder / "draft").rename(folder / POINT)
        commit = pool.submit(rows, writer, "COMMIT")
        reached = folder / f"{POINT}.reached"
        until(reached.exists, 60, "the commit did not start")
        if CONTROL:
            reached.unlink()
            commit.result(60)
        swap = pool.submit(cluster.must, "merge", "swap", "other")
        until(lambda: cluster.sql("production", NEW_KEY), 60, "production did not swap")
        time.sleep(2)
        reached.unlink(missing_ok=True)
        swap.result(120)
        try:
            commit.result(60)
        except psycopg2.errors.SerializationFailure:
            rows(writer, "DELETE FROM t WHERE code IN (10, 20)", "UPDATE t SET v = 1 WHERE id = 3")
        cluster.must("branch", "wait", "b")
        print("branch verify exits", cluster.cli("branch", "verify", "b")[0])
        expect(cluster.sql("b", "SELECT code, v FROM t ORDER BY code"), [(21, 0), (30, 1)], "the rows after the commit")


run(main)
