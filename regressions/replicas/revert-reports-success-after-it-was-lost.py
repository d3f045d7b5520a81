"""After all shards have lost a revert, `merge revert` exits 0 and production keeps the merge.

Promise (commands.md): `merge revert` undoes a merge, and exits 3 if it is too late.
Trigger: production is put back from between a merge and its revert, and the loss is accepted. The operator repeats the
revert, which answers `reverted`. The values are still the merged ones.
Cause: a repeated revert goes by the catalog's record of the merge.
Right: the command fails, or the old values are back. The control puts nothing back.

Status: fixed, checked
"""

import shutil
import signal
import time

from lib import CONTROL, Cluster, expect, run, until

NODE = "production-1"
REASON = "older than the catalog"


def main():
    cluster = Cluster(memory="512MB")
    cluster.sql("production", "CREATE TABLE t (id int PRIMARY KEY, n int)", "INSERT INTO t VALUES (1, 7)")
    cluster.branch("cents", "ALTER TABLE t ALTER n TYPE int USING n * 100")
    cluster.merge("cents")
    cluster.must("branch", "drop", "cents")
    cluster.kill(NODE, signal.SIGTERM)
    shutil.copytree(cluster.data(NODE), f"{cluster.dir}/copy")
    cluster.start(NODE)
    cluster.must("merge", "revert", "cents")

    cluster.kill(NODE, signal.SIGTERM)
    if not CONTROL:
        shutil.rmtree(cluster.data(NODE))
        shutil.copytree(f"{cluster.dir}/copy", cluster.data(NODE))
    cluster.must("start-node", NODE, "--accept-data-loss=0", "--accept-data-loss=1")
    time.sleep(8)
    if CONTROL:
        cluster.all_up()
    else:
        until(lambda: REASON in str(cluster.nodes()), 120, "the loss was not noticed")
    code, merge = cluster.cli("merge", "revert", "cents")
    if code == 0:
        expect(
            cluster.sql("production", "SELECT n FROM t"), [(7,)], f"the value after a revert that said {merge['state']}"
        )
    else:
        expect((CONTROL, code, REASON in str(merge)), (False, 3, True), f"the refusal: {merge}")


run(main)
