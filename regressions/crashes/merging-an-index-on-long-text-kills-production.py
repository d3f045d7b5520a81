"""Promise: merging an index on long text ends every replica of production with OutOfMemoryError.

The builder keeps a file's whole index on the heap until the file ends. With keys of a block's size (16 KB) or more,
that index is several times the file's entries, and nothing limits the size of a key.

Trigger: plain use. A table has 12,000 rows with 20 KB of text each (2 MB on disk). A branch indexes that column,
and is merged. After a restart the build resumes, and the nodes die again.

Right: the index is built, or refused with an error (PostgreSQL has 54000), and no node dies.
The control indexes the first 100 characters of the same rows. MEMORY and ROWS change the sizes.

It needs about 16 cores to show.

Status: fixed
"""

import io
import os
import subprocess
import time

import psycopg2

from lib import Bug, CONTROL, Cluster, rows, run, until


PRODUCTION = ["production-1", "production-2", "production-3"]


def main():
    cluster = Cluster(shards=1, replicas=3, memory=os.environ.get("MEMORY", "768MB"), retention="16MB")
    connection = cluster.connect()
    rows(connection, "CREATE TABLE t (id int PRIMARY KEY, body text)", "CREATE TABLE other (id int PRIMARY KEY)")
    for start in range(0, int(os.environ.get("ROWS", 12_000)), 100):
        text = "".join(f"{i}\t{os.urandom(8).hex() * 1250}\n" for i in range(start, start + 100))
        connection.cursor().copy_expert("COPY t FROM STDIN", io.StringIO(text))
    cluster.branch("b")
    try:
        cluster.sql("b", f"CREATE INDEX ON t ({'left(body, 100)' if CONTROL else 'body'})")
    except psycopg2.errors.ProgramLimitExceeded:
        return
    for step in ("request", "approve", "apply"):
        code, answer = cluster.cli("merge", step, "b", *(["--no-wait"] if step == "apply" else []))
        if code == 3:
            return print("refused:", answer)

    def dead():
        return [n["id"] for n in cluster.nodes() if n["role"] == "shard" and not cluster.pids(n["id"])]

    def ended():
        return cluster.cli("merge", "status", "b")[1].get("state") in ("merged", "refused", "blocked")

    until(lambda: not all(map(cluster.pids, PRODUCTION)) or ended(), 100, "the merge did not end")
    time.sleep(10)
    died = dead()
    if died:
        try:
            rows(connection, "INSERT INTO other VALUES (1)")
            write = "works"
        except psycopg2.Error as error:
            write = f"gives {error.pgcode}"
        with open(f"{cluster.dir}/logs/{died[0]}.log") as log:
            cause = log.readlines()[-1].strip()
        for start in [
            subprocess.Popen(
                [f"{cluster.home}/anabranch", "start-node", node, "--dir", cluster.dir],
                stdout=subprocess.DEVNULL,
                stderr=subprocess.DEVNULL,
            )
            for node in died
            if node in PRODUCTION
        ]:
            start.wait()
        time.sleep(15)
        raise Bug(
            f"{died} died ({cause}); a write to another table {write}; 15 s after a restart, "
            f"{[node for node in PRODUCTION if not cluster.pids(node)]} are dead again"
        )


run(main)
