"""Promise: a merge that copies a table with a few large rows ends production with OutOfMemoryError.

Up to 16 builder threads each hold several copies of their largest row, and no budget counts those buffers.

Trigger: plain use, on a machine with 16 cores or more. A table has 6,000 rows, of which 40 take 7 MB (the limit
is 8 MB). A merge changes the type of another column. After a restart the build resumes, and the node dies again.

Right: the merge completes, or is refused, and no node dies.
The control spreads the same 280 MB over all rows. MEMORY and ROW_MB change the sizes.

Status: fixed, checked
"""

import io
import os
import time

from lib import Bug, CONTROL, Cluster, rows, run, until


NODE = "production-1"


def main():
    cluster = Cluster(shards=1, replicas=1, memory=os.environ.get("MEMORY", "768MB"), retention="16MB")
    connection = cluster.connect()
    rows(connection, "CREATE TABLE t (id int PRIMARY KEY, n int, body text)")
    large = int(os.environ.get("ROW_MB", 7)) * 1_000_000
    every = 1 if CONTROL else large * 6000 // 280_000_000
    for start in range(0, 6000, 150):
        text = "".join(
            f"{i}\t0\t{os.urandom(1 if i % every else every * 23_333).hex()}\n" for i in range(start, start + 150)
        )
        connection.cursor().copy_expert("COPY t FROM STDIN", io.StringIO(text))
    cluster.branch("b", "ALTER TABLE t ALTER COLUMN n TYPE text")
    for step in ("request", "approve", "apply"):
        code, answer = cluster.cli("merge", step, "b", *(["--no-wait"] if step == "apply" else []))
        if code == 3:
            return print("refused:", answer)

    until(
        lambda: not cluster.pids(NODE) or cluster.cli("merge", "status", "b")[1].get("state") in ("merged", "refused"),
        100,
        "the merge did not end",
    )
    died = [node for node in (NODE, "branch-1") if not cluster.pids(node)]
    if died:
        with open(f"{cluster.dir}/logs/{died[0]}.log") as log:
            cause = log.readlines()[-1].strip()
        cluster.cli("start-node", NODE)
        time.sleep(15)
        raise Bug(
            f"{died} died ({cause}); 15 s after a restart, {NODE} is {'alive' if cluster.pids(NODE) else 'dead again'}"
        )


run(main)
