"""An own delete stays until a reset, whatever production does.

Trigger: a live branch with a key of its own has deleted a row of t. One merge gives another table a new key, so the
branch stands still to rebuild that, and it has DDL on a third table under way. Another merge gives t a new key, and
production then changes the deleted row's `id`, an ordinary column by now.
Right: the row stays deleted. Instead it is back for good. With `control` the DDL ends before the merges.

Status: fixed, checked
"""

import os
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from lib import CONTROL, Cluster, expect, run, until

KEY = "ALTER TABLE {0} DROP CONSTRAINT {0}_pkey, ADD PRIMARY KEY (account, {1})"
NEW_KEY = "SELECT 1 FROM information_schema.key_column_usage WHERE table_name = 't' AND column_name = 'ref'"


def main():
    with ThreadPoolExecutor() as pool, tempfile.TemporaryDirectory() as name:
        os.environ["ANABRANCH_FAILPOINTS"] = name
        folder = Path(name)
        cluster = Cluster(shards=1)
        for table in "t", "rebuilt", "third":
            cluster.sql(
                "production",
                f"CREATE TABLE {table} (account int, id int, ref int NOT NULL, code int NOT NULL, PRIMARY KEY (account, id))",
                f"INSERT INTO {table} SELECT 1, g, -g, g FROM generate_series(1, 2) g",
            )
        cluster.branch("b", KEY.format("t", "code"), "DELETE FROM t WHERE id = 1", "CREATE INDEX ON rebuilt (code)")
        cluster.must("branch", "verify", "b")
        cluster.branch("first", KEY.format("rebuilt", "ref"))
        cluster.branch("second", KEY.format("t", "ref"))
        cluster.merge("second", "--postpone-swap")
        cluster.merge("first", "--postpone-swap")
        cluster.must("branch", "wait", "b")
        (folder / "draft").write_text("freeze")
        (folder / "draft").rename(folder / "catalog.switch.begun")
        ddl = pool.submit(cluster.sql, "b", "ALTER TABLE third ADD note text")
        begun = folder / "catalog.switch.begun.reached"
        until(begun.exists, 60, "the DDL did not start")
        if CONTROL:
            begun.unlink()
            ddl.result(60)
        builds = folder / "build.started.all"
        builds.touch()
        cluster.must("merge", "swap", "first")
        # The command also rebases the merged branch, which waits for the feed.
        swap = pool.submit(cluster.must, "merge", "swap", "second")
        until(lambda: cluster.sql("production", NEW_KEY), 60, "production did not swap")
        cluster.sql("production", "UPDATE t SET id = 100 WHERE code = 1")
        expect(cluster.must("branch", "status", "b")["building"], True, "whether the branch is rebuilding")
        builds.unlink()
        until(lambda: not cluster.must("branch", "status", "b")["building"], 60, "the branch was not rebuilt")
        begun.unlink(missing_ok=True)
        ddl.result(60)
        swap.result(120)
        cluster.must("branch", "wait", "b")
        expect(cluster.sql("b", "SELECT code FROM t ORDER BY code"), [(2,)], "the codes after the delete of 1")


run(main)
