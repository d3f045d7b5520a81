"""An own delete stays until a reset, whatever production does.

Trigger: a branch has a key of its own, (account, code), and a transaction there deletes rows on two shards. Production
changes their `id` and `ref`. The commit is prepared on both, and one is slow to vote. Another branch merges the
key (account, ref) meanwhile.
Right: the rows are gone, or the commit fails with 40001. Instead it is acknowledged and one shard's rows stay.
With `control` the commit ends before the merge.

Status: fixed, checked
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


def main():
    with ThreadPoolExecutor() as pool, tempfile.TemporaryDirectory() as name:
        os.environ["ANABRANCH_FAILPOINTS"] = name
        folder = Path(name)
        cluster = Cluster(shards=2)
        cluster.sql(
            "production",
            "CREATE TABLE t (account int, id int, ref int NOT NULL, code int NOT NULL, PRIMARY KEY (account, id))",
            "INSERT INTO t SELECT g, 1, 7, 10 FROM generate_series(1, 8) g",
            "INSERT INTO t VALUES (1, 2, 8, 20)",
        )
        cluster.branch("b", KEY % "code")
        cluster.branch("other", KEY % "ref")
        cluster.merge("other", "--postpone-swap")
        writer = cluster.connect("b")
        rows(writer, "BEGIN", "DELETE FROM t WHERE id = 1")
        cluster.sql("production", "UPDATE t SET ref = 9, id = 11 WHERE id = 1")
        cluster.must("branch", "wait", "b")
        (folder / "draft").write_text("freeze")
        (folder / "draft").rename(folder / "commit.prepared")
        commit = pool.submit(rows, writer, "COMMIT")
        reached = folder / "commit.prepared.reached"
        until(reached.exists, 60, "the commit did not start")
        if CONTROL:
            reached.unlink()
            commit.result(60)
        swap = pool.submit(cluster.must, "merge", "swap", "other")
        until(lambda: cluster.sql("production", NEW_KEY), 60, "production did not swap")
        # The slow shard may have the turn in which the node applies a swap, until the other tires of waiting.
        time.sleep(6)
        reached.unlink(missing_ok=True)
        swap.result(120)
        try:
            commit.result(60)
        except psycopg2.errors.SerializationFailure:
            rows(writer, "DELETE FROM t WHERE code = 10")
        cluster.must("branch", "wait", "b")
        expect(
            cluster.sql("b", "SELECT account, id FROM t ORDER BY account, id"), [(1, 2)], "the rows after the delete"
        )
        cluster.must("branch", "verify", "b")


run(main)
