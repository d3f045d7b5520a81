"""Promise: one flipped bit in a store keeps the whole node from ever starting, beside two sound replicas.

docs/storage.md: a replica that meets a bad block discards its data and fetches a snapshot, and a store that
cannot be opened is moved to `damaged-store`. But the shard's own records (schema, receipts, prepared
transactions) are read just after the store has been opened, where nothing handles a bad block.

Trigger: a schema of 30 tables. production-2 stops cleanly, one bit flips in the file that holds the records of
shard 0, and it is started twice. Its sound replica of shard 1 stays down with it.

Right: the node starts, refetches shard 0 and is up. The control flips no bit.

Status: fixed, checked
"""

import glob
import os
import signal

from lib import Bug, CONTROL, Cluster, run, until


NODE = "production-2"


def main():
    cluster = Cluster(shards=2, replicas=3, memory="512MB")
    for n in (1, 2, 3):
        cluster.kill(f"branch-{n}")  # They play no part.
    for i in range(30):
        columns = ", ".join(f"column_{i}_{j} text" for j in range(20))
        cluster.sql("production", f"CREATE TABLE t{i} (id int PRIMARY KEY, {columns})")
    cluster.kill(NODE, signal.SIGTERM)

    # RocksDB's column family "default" holds the records.
    files = glob.glob(f"{cluster.data(NODE)}/shard-0/store-*/*.sst")
    records = max((path for path in files if b"default" in open(path, "rb").read()[-2048:]), key=os.path.getsize)
    if not CONTROL:
        with open(records, "r+b") as file:
            content = file.read()
            file.seek(len(content) // 2)
            file.write(bytes([content[len(content) // 2] ^ 1]))

    for _ in range(2):
        code, answer = cluster.cli("start-node", NODE)
        if code == 0:
            return until(lambda: any(n["id"] == NODE and n["up"] for n in cluster.nodes()), 90, f"{NODE} is not up")
    with open(f"{cluster.dir}/logs/{NODE}.log") as log:
        cause = [line for line in log if "checksum mismatch" in line][-1]
    raise Bug(f"{NODE} exits at each start: {cause[:90]}")


run(main)
