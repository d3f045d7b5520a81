"""Shard 0 is put back from a copy while the other shard is down for over 15 s, and gives ids that the other's rows hold.

Trigger: each shard has a node of its own. The first starts on an older folder, with no override, and the second 25 s later.
Right: no id is given twice; the insert may wait or fail. In the control both start together.

Status: fixed
"""
import shutil
import signal
import time
from pathlib import Path

import psycopg2
from lib import CONTROL, PORT, Cluster, expect, run

ADDED = f"\n[[node]]\nid = 'production-2'\ncluster = 'production'\nrole = 'shard'\nhost = '127.0.0.1'\nport = {PORT + 60}\nmemory = '512MB'\n"


class TwoNodes(Cluster):
    def must(self, *words, **options):
        file = Path(self.dir, "cluster.toml")
        if words == ("up",) and ADDED not in file.read_text():
            file.write_text(file.read_text() + ADDED)
            super().must("config", "credentials", str(file))
        return super().must(*words, **options)


def main():
    cluster = TwoNodes(memory="512MB")
    first, second = cluster.leader(shard=0), cluster.leader(shard=1)
    assert first != second
    (a,), (b,) = cluster.sql(
        "production",
        "CREATE TABLE t (tenant int, id serial, PRIMARY KEY (tenant, id))",
        "SELECT min(n) FROM generate_series(1, 50) n GROUP BY anabranch_shard_of(n) ORDER BY anabranch_shard_of(n)",
    )
    time.sleep(3)
    cluster.kill(first, signal.SIGTERM)
    shutil.copytree(cluster.data(first), f"{cluster.dir}/copy")
    cluster.start(first)
    cluster.sql("production", f"INSERT INTO t (tenant) SELECT {b} FROM generate_series(1, 5)")
    cluster.kill(second, signal.SIGTERM)
    cluster.kill(first, signal.SIGTERM)
    shutil.rmtree(cluster.data(first))
    shutil.copytree(f"{cluster.dir}/copy", cluster.data(first))
    cluster.start(first)
    cluster.start(second) if CONTROL else time.sleep(25)
    try:
        cluster.sql("production", "SET statement_timeout = '20s'", f"INSERT INTO t (tenant) VALUES ({a}), ({a})")
    except psycopg2.Error as error:
        print("the insert:", error)
    cluster.must("up")
    expect(
        cluster.sql("production", "SELECT id FROM t GROUP BY id HAVING count(*) > 1 ORDER BY id"),
        [],
        "ids that two rows have",
    )


run(main)
