"""`branch create` succeeds while a production shard has lost a change of schema, and gives a branch that never answers.

Promise (commands.md): `branch create` returns when the branch answers queries. `branch list` itself advises, after a
loss, to drop every branch so that "the next one copies production afresh".
Trigger: one production shard is put back from before a merge, and a branch is created before the loss is accepted.
It exits 0 and is `live`. Its shards start from different schemas, so every query gets 40001, also once production is
mended. `branch list` blames the branch cluster's folders, `branch verify` says equal, and `branch rebase` exits 0 and mends nothing.
Cause: `BranchDriver.takeProductionSchema` records the catalog's version without asking `StalenessCheck` whether the shards have it.
Right: the command is refused, or the branch answers. The control puts nothing back.

Status: fixed
"""

import shutil
import signal

import psycopg2

from lib import Bug, CONTROL, Cluster, expect, run, until

NODE = "production-1"


def main():
    cluster = Cluster(memory="512MB")
    cluster.sql(
        "production",
        "CREATE TABLE t (id int PRIMARY KEY, n int)",
        "INSERT INTO t SELECT i, 1 FROM generate_series(1, 10) i",
    )
    cluster.kill(NODE, signal.SIGTERM)
    shutil.copytree(f"{cluster.data(NODE)}/shard-1", f"{cluster.dir}/copy")
    cluster.start(NODE)
    cluster.branch("cents", "ALTER TABLE t ALTER n TYPE int USING n * 100")
    cluster.merge("cents", "--keep", "0")
    cluster.must("branch", "drop", "cents")

    if not CONTROL:
        cluster.kill(NODE, signal.SIGTERM)
        shutil.rmtree(f"{cluster.data(NODE)}/shard-1")
        shutil.copytree(f"{cluster.dir}/copy", f"{cluster.data(NODE)}/shard-1")
        cluster.start(NODE)
        until(lambda: "older than the catalog" in str(cluster.nodes()), 30, "the loss was not noticed")
    code, branch = cluster.cli("branch", "create", "fresh", timeout=60)
    if code == 0:
        try:
            expect(cluster.sql("fresh", "SELECT sum(n) FROM t"), [(1000,)], "the new branch's sum")
        except psycopg2.Error as error:
            raise Bug(f"branch create exited 0, a query gives {error.pgcode}, and: {branch.get('problem')}") from None


run(main)
