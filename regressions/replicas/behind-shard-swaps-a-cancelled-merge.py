"""A shard that is put back from a copy applies a merge that was cancelled, and production answers with its values.

Promise: operating.md (When a shard waits): "If a production shard has lost a change of schema, `status`
says so ... A shard that is behind the others answers no statement."
Trigger: one shard's folder is copied while a merge (`USING n * 100`) is armed, as a snapshot of its disk would be. The failpoint
`catalog.switch.armed` only picks that moment. The merge is cancelled, and a table is created. The shard is put back from the
copy while clients keep asking.
Right: the shard answers no statement, and `status` says why. Instead its rows are multiplied by 100 and those of the other shard
are not, also after a restart, and `status` names no problem.
Cause: `Gates.swapOnProof`, from `Reads.switchToAwait` and `PastQueries.onSchema`, takes any higher schema version as proof
that the armed attempt committed, and does not ask the deciding shard, which has logged ABORT. The shard then has the others'
version number, which is all that `StalenessCheck.look` compares. A statement must come before `Attempt.ARMED_LIMIT`, 2 s.
With `control` the copy is made just before the merge arms.

Status: fixed
"""

import os
import shutil
import signal
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg2

from lib import CONTROL, Bug, Cluster, expect, run, until

NODE = "production-1"
RIGHT = list(range(1, 11))


def read(cluster):
    try:
        return [n for (n,) in cluster.sql("production", "SELECT n FROM t ORDER BY id")]
    except psycopg2.Error:
        return None


def main():
    with ThreadPoolExecutor() as pool, tempfile.TemporaryDirectory() as name:
        os.environ["ANABRANCH_FAILPOINTS"] = name
        folder = Path(name)
        cluster = Cluster(memory="512MB")
        shard, saved = f"{cluster.data(NODE)}/shard-1", f"{cluster.dir}/copy"

        def snapshot():
            cluster.send(NODE, signal.SIGSTOP)
            shutil.copytree(shard, saved)
            cluster.send(NODE, signal.SIGCONT)

        cluster.sql(
            "production",
            "CREATE TABLE t (id int PRIMARY KEY, n int)",
            "INSERT INTO t SELECT i, i FROM generate_series(1, 10) i",
        )
        cluster.branch("b", "ALTER TABLE t ALTER n TYPE int USING n * 100")
        cluster.merge("b", "--postpone-swap")
        if CONTROL:
            snapshot()
        (folder / "draft").write_text("freeze")
        (folder / "draft").rename(folder / "catalog.switch.armed")
        pool.submit(cluster.cli, "merge", "swap", "b")
        armed = folder / "catalog.switch.armed.reached"
        until(armed.exists, 60, "the shards did not arm")
        if not CONTROL:
            snapshot()
        cancel = pool.submit(cluster.must, "merge", "cancel", "b")
        time.sleep(4)
        armed.unlink()
        if cancel.result(60)["state"] != "cancelled":
            raise RuntimeError("the merge was not cancelled")
        cluster.sql("production", "CREATE TABLE later (id int PRIMARY KEY)")
        expect(read(cluster), RIGHT, "the rows after the cancel")

        cluster.kill(NODE, signal.SIGTERM)
        shutil.rmtree(shard)
        shutil.copytree(saved, shard)
        over = threading.Event()

        def client():
            while not over.wait(0.05):
                read(cluster)

        pool.submit(client)
        try:
            cluster.start(NODE)
            time.sleep(5)
        finally:
            over.set()
        cluster.kill(NODE, signal.SIGTERM)
        cluster.start(NODE)
        time.sleep(5)
        answer, problems = read(cluster), [node["problem"][:60] for node in cluster.nodes() if node.get("problem")]
        print("status says", problems)
        if answer not in (None, RIGHT):
            raise Bug(f"production answers {answer}, and status says {problems}")


run(main)
