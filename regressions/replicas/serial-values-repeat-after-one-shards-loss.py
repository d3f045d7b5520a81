"""After one shard has lost writes, serial columns give out values again that rows on the other shards still have.

Promise (clients.md, Serial and identity columns): values are unique across shards. operating.md, When a shard waits:
with `--accept-data-loss`, the writes that only the missing replicas held are lost. It says nothing of the other shards' rows.
Trigger: shard 0, which holds the counter, is put back from an older copy and started with `--accept-data-loss`. It shows
in the same way with three replicas, of which one lagged. The rows of shard 1 are all there, and new rows get their ids,
with no error if the key is (tenant, id), and with 23505 if it is the id alone. `status` says that all is up.
Cause: `CounterApplier.lease` keeps a counter on one shard only, and nothing moves it on after that shard has gone back.
Right: no id is given twice. The control puts nothing back.

Status: fixed
"""

import shutil
import signal
import time

from lib import CONTROL, Cluster, expect, run

NODE = "production-1"


def main():
    cluster = Cluster(memory="512MB")
    cluster.sql("production", "CREATE TABLE invoices (tenant int, id serial, PRIMARY KEY (tenant, id))")
    cluster.kill(NODE, signal.SIGTERM)
    shutil.copytree(f"{cluster.data(NODE)}/shard-0", f"{cluster.dir}/copy")
    cluster.start(NODE)
    cluster.sql("production", "INSERT INTO invoices (tenant) SELECT generate_series(1, 20)")

    cluster.kill(NODE, signal.SIGTERM)
    if not CONTROL:
        shutil.rmtree(f"{cluster.data(NODE)}/shard-0")
        shutil.copytree(f"{cluster.dir}/copy", f"{cluster.data(NODE)}/shard-0")
    cluster.must("start-node", NODE, "--accept-data-loss=0")
    time.sleep(5)
    cluster.all_up()
    cluster.sql("production", "INSERT INTO invoices (tenant) SELECT generate_series(101, 120)")
    twice = cluster.sql("production", "SELECT id FROM invoices GROUP BY id HAVING count(*) > 1 ORDER BY id")
    expect(twice, [], "ids that two rows have")


run(main)
