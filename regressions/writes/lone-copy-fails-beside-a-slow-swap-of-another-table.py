"""A lone COPY gets no error from a merge of another table.

Trigger: a large COPY commits while the shard that decides that merge's swap is slow. A failpoint makes the delay.
Right: it stores its rows. The control has no delay.

Status: fixed, checked
"""
import os
import pathlib
import tempfile
import threading
from concurrent.futures import ThreadPoolExecutor

import psycopg2
from lib import CONTROL, Bug, Cluster, expect, rows, run, until

ROWS = 60_000


class Lines:
    """Gives its text, and then calls `before_end`."""

    def __init__(self, text, before_end):
        self.pieces, self.before_end = [text], before_end

    def read(self, _):
        return self.pieces.pop() if self.pieces else self.before_end() or ""


def main():
    with tempfile.TemporaryDirectory() as folder:
        os.environ["ANABRANCH_FAILPOINTS"] = folder
        cluster = Cluster()
        client, merges = cluster.connect(), []
        point, reached = (pathlib.Path(folder, f"switch.deciding{end}") for end in ("", ".reached"))
        rows(client, "CREATE TABLE events (k int, id int, PRIMARY KEY (k, id))", "CREATE TABLE t (id int PRIMARY KEY)")
        ((k,),) = rows(client, "SELECT min(n) FROM generate_series(1, 50) n WHERE anabranch_shard_of(n) = 1")
        cluster.branch("other", "ALTER TABLE t ADD note text")
        cluster.must("merge", "request", "other")
        cluster.must("merge", "approve", "other")

        def merge_until_it_is_decided():
            if not CONTROL:
                point.write_text("freeze")
            merges.append(ThreadPoolExecutor().submit(cluster.must, "merge", "apply", "other"))
            if not CONTROL:
                until(reached.exists, 120, "the swap did not come")
                threading.Timer(1, reached.unlink).start()

        lines = Lines("".join(f"{k}\t{id}\n" for id in range(ROWS)), merge_until_it_is_decided)
        try:
            client.cursor().copy_expert("COPY events FROM STDIN", lines)
        except psycopg2.errors.SerializationFailure as error:
            raise Bug(f"the COPY got 40001: {error.diag.message_detail}")
        merges[0].result()
        expect(rows(client, "SELECT count(*) FROM events"), [(ROWS,)], "rows")


run(main)
