"""After production and the catalog are put back from one moment, `branch create` never ends.

Promise (commands.md): `branch create` returns when the branch answers. operating.md, When a shard waits: after a loss,
with every branch dropped, the next one copies production afresh.
Trigger: production and the catalog are copied while stopped, branches are created and dropped, and both copies are put
back. The branch cluster, which is empty, keeps its folders. `status` says that all is up.
Cause: the catalog counts its steps again from the copy's number, and `MirrorSeeding.want` ignores a step that is not above
the last one. `BranchDriver.seedMirror` repeats that one step for ever. `StalenessCheck` compares numbers with production only.
Right: the branch is created. The control puts the branch node back too.

Status: fixed
"""

import shutil
import signal
import subprocess

from lib import Bug, CONTROL, Cluster, expect, run

NODES = ("production-1", "catalog-1") + (("branch-1",) if CONTROL else ())


def with_nodes_stopped(cluster, action):
    for node in NODES:
        cluster.kill(node, signal.SIGTERM)
    for node in NODES:
        action(cluster.data(node), f"{cluster.dir}/copy/{node}")
    for node in NODES:
        cluster.start(node)
    cluster.all_up()


def put_back(folder, copy):
    shutil.rmtree(folder)
    shutil.copytree(copy, folder)


def main():
    cluster = Cluster(memory="512MB")
    cluster.sql("production", "CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t SELECT generate_series(1, 10)")
    with_nodes_stopped(cluster, shutil.copytree)
    cluster.branch("one")
    cluster.branch("two")
    cluster.must("branch", "drop", "one")
    cluster.must("branch", "drop", "two")
    with_nodes_stopped(cluster, put_back)

    expect(cluster.must("branch", "list")["branches"], [], "the branches")
    for _ in range(3):
        try:
            code, answer = cluster.cli("branch", "create", "fresh", timeout=20)
        except subprocess.TimeoutExpired:
            raise Bug("branch create does not end") from None
        if code == 0:
            return expect(cluster.sql("fresh", "SELECT count(*) FROM t"), [(10,)], "the new branch's rows")
    raise Bug(f"with no branch listed, branch create fails: {answer['message']}")


run(main)
