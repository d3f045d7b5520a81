"""A follower that waits for a build trims nothing, so its log grows with the writes for as long as the build takes.

Promise (replication.md): a follower's lag is bounded. A replica's disk need not hold more than the sizing table gives.
Trigger: production-3 is held in the build of a merge's index, which the other two finish. Then 400 MB of writes replace the same 1 MB of rows.
Right: it takes a snapshot, which is far smaller than its log, and is level again. The control does not hold the build.

Status: fixed
"""

import io
import os
import tempfile
from pathlib import Path

from lib import Bug, CONTROL, Cluster, rows, run, until

NODE = "production-3"


def main():
    cluster = Cluster(shards=1, replicas=3, retention="16MB")
    connection = cluster.connect()
    rows(
        connection,
        "CREATE TABLE t (id int PRIMARY KEY, n int)",
        "CREATE TABLE hot (id int PRIMARY KEY, body bytea)",
        "INSERT INTO t SELECT n, n FROM generate_series(1, 50000) n",
    )
    cluster.branch("b", "CREATE INDEX ON t (n)")
    with tempfile.TemporaryDirectory() as points:
        cluster.kill(NODE)
        cluster.start(NODE, env={"ANABRANCH_FAILPOINTS": points})
        cluster.all_up()
        if not CONTROL:
            Path(points, "build.loaded").write_text("freeze")
        cluster.merge("b")
        cluster.must("branch", "drop", "b")
        text = "".join(f"{n}\t\\\\x{os.urandom(10_000).hex()}\n" for n in range(100))
        for _ in range(400):
            rows(connection, "DELETE FROM hot")
            with connection.cursor() as cursor:
                cursor.copy_expert("COPY hot FROM STDIN", io.StringIO(text))
        if not CONTROL and not Path(points, "build.loaded.reached").exists():
            raise RuntimeError("the build was not held")

        def megabytes():
            return len(list(Path(cluster.data(NODE)).rglob("*.segment"))) * 8

        try:
            until(lambda: megabytes() < 300, 30, "")
        except TimeoutError:
            raise Bug(f"the log of {NODE} holds {megabytes()} MB") from None
    cluster.all_up()


run(main)
