"""A build that resumes trusts the records of its finished ranges, which have no checksum.

Trigger: one of three replicas is killed in a merge's build, and one bit flips in a range's record, in its file's name.
Right: the range is made again or the merge is refused, and the table has all its rows. The control flips no bit.

Status: fixed
"""
import base64
import glob
import io
import itertools
import os
import re
import time

from lib import CONTROL, Cluster, expect, rows, run, until

NODE, ROWS = "production-1", 1 << 15
QUERY = "SELECT count(pad), sum(id) FROM t"


def rows_of(record):
    """The record ends with three varints: the rows that were read, their digest and their bytes."""
    count = re.findall(rb"[\x80-\xff]*[\x00-\x7f]", open(record, "rb").read())[-3]
    return sum((byte & 127) << 7 * at for at, byte in enumerate(count)) // 2


def main():
    cluster = Cluster(shards=1, replicas=3)
    production = cluster.connect()
    rows(production, "CREATE TABLE t (id int PRIMARY KEY, amount int, pad text)", "CREATE INDEX ON t (amount)")
    cluster.branch("b", "ALTER TABLE t ALTER amount TYPE numeric", "CREATE INDEX ON t (pad)")
    cluster.must("branch", "pause", "b")
    for start in range(0, ROWS, 1024):
        lines = (f"{n}\t{n % 997}\t{base64.b64encode(os.urandom(1800)).decode()}\n" for n in range(start, start + 1024))
        production.cursor().copy_expert("COPY t FROM STDIN", io.StringIO("".join(lines)))
    right = rows(production, QUERY)
    cluster.must("merge", "request", "b")
    cluster.must("merge", "approve", "b")
    [pid] = cluster.pids(NODE)
    cluster.must("merge", "apply", "b", "--no-wait")
    pairs, end = [], time.time() + 90
    while not pairs:
        assert time.time() < end, "no two finished ranges had as many rows"
        time.sleep(0.005)
        found = glob.glob(f"{cluster.data(NODE)}/shard-0/store-*/builds/*/scan.?.done")
        pairs = [
            (a, b)
            for a, b in itertools.combinations(found, 2)
            if (int(a[-6]) ^ int(b[-6])).bit_count() == 1 and rows_of(a) == rows_of(b)
        ]
    os.kill(pid, 9)
    cluster.kill(NODE)
    record, other = pairs[0]
    print({os.path.basename(path): rows_of(path) for path in found})
    if not CONTROL:
        with open(record, "r+b") as file:
            at = file.read().index(f"scan.{record[-6]}.0.0.sst".encode()) + len("scan.")
            os.pwrite(file.fileno(), other[-6].encode(), at)
    cluster.start(NODE)
    state = cluster.cli("merge", "wait", "b")[1].get("state")
    cluster.all_up()
    # It is the preferred leader, so the lead returns to it.
    until(lambda: cluster.leader() == NODE, 90, "the lead did not return")
    expect(cluster.sql("production", QUERY), right, f"the merge is {state}, and the rows' count and sum")


run(main)
