"""A merge and a `branch create` end while bulk jobs run.

Trigger: on each of twelve shards a client updates 12,000 rows of another table, again and again. A swap and a cut each
need a moment in which no shard is draining a large commit, and the shards never have one together.
Right: both commands end. The script allows each 60 s.
With `control` no client runs.

Status: fixed
"""

import io
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from lib import Bug, CONTROL, Cluster, rows, run, until

SHARDS, ACCOUNTS, ROWS = 12, 24, 12_000


def update_for_ever(cluster, account, commits, stop):
    connection = cluster.connect()
    while not stop.is_set():
        rows(connection, f"UPDATE bulk SET v = v + 1 WHERE account = {account}")
        commits.append(account)


def timed(cluster, *words):
    start = time.time()
    try:
        cluster.must(*words, timeout=60)
    except subprocess.TimeoutExpired:
        return f"{' '.join(words)} still waits after 60 s"
    print(f"{' '.join(words)} took {time.time() - start:.1f} s")
    return None


def main():
    cluster = Cluster(shards=SHARDS, memory="1536MB")
    cluster.sql(
        "production",
        "CREATE TABLE t (id int PRIMARY KEY)",
        "INSERT INTO t VALUES (1)",
        "CREATE TABLE bulk (account int, id int, v int, w text, PRIMARY KEY (account, id))",
        "CREATE INDEX ON bulk (v)",
    )
    text = "".join(f"{account}\t{row}\t0\t{'w' * 80}\n" for account in range(ACCOUNTS) for row in range(ROWS))
    cluster.connect().cursor().copy_expert("COPY bulk FROM STDIN", io.StringIO(text))
    cluster.branch("b", "ALTER TABLE t ADD note text")
    cluster.must("merge", "request", "b")
    cluster.must("merge", "approve", "b")

    commits, stop = [], threading.Event()
    with ThreadPoolExecutor(ACCOUNTS) as pool:
        jobs = [pool.submit(update_for_ever, cluster, n, commits, stop) for n in range(0 if CONTROL else ACCOUNTS)]
        try:
            until(lambda: len(commits) >= 2 * len(jobs), 120, "the bulk jobs did not get going")
            waits = [timed(cluster, "branch", "create", "c"), timed(cluster, "merge", "apply", "b")]
        finally:
            stop.set()
    for job in jobs:
        job.result()
    print(f"{len(commits)} large commits")
    if any(waits):
        raise Bug("; ".join(filter(None, waits)))


run(main)
