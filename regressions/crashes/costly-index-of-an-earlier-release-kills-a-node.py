"""An index from before 0.3.0 has no bound on its work for a row, so one INSERT ends production's node.

Promise: no node dies, and overload gives an error of class 53 or 54.
Trigger: 0.2.0 has made an index that computes 800 values at once (`costly_index` in scripts/released-folders). After the
upgrade, a row makes each of them 1 MB long. A new index of that kind gives 54000.
Right: the INSERT works or is refused, and the node lives. The control's row makes short values.

Status: fixed, checked
"""

import shutil
import tarfile

import psycopg2

from lib import Bug, CONTROL, Cluster, HOME, run

ARCHIVE = f"{HOME}/system-tests/src/test/resources/released/0.2.0/costly_index.tar.xz"
NODE = "production-1"


def main():
    cluster = Cluster(shards=1, memory="512MB")
    cluster.kill()
    shutil.rmtree(f"{cluster.dir}/data")
    with tarfile.open(ARCHIVE) as archive:
        archive.extractall(cluster.dir, [member for member in archive if member.name.startswith("./data")])
    cluster.must("up")
    process = cluster.pids(NODE)
    try:
        cluster.sql("production", f"INSERT INTO t VALUES (1, {1 if CONTROL else 1_000_000})")
    except psycopg2.Error as error:
        if cluster.pids(NODE) != process:
            raise Bug(f"the INSERT gave {error.pgcode}, and {NODE} has exited") from None
        if CONTROL or (error.pgcode or "")[:2] not in ("53", "54"):
            raise Bug(f"the INSERT gave {error.pgcode}") from None


run(main)
