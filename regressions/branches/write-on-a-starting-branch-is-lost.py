"""Promise: an acknowledged write on a branch stays until `branch reset`. A branch that is `seeding` "does not answer yet".

Trigger, with no fault: `branch create --no-wait` runs while a large production commit drains on one shard, so its first
cuts are void. The other shard starts the branch anyway, and a client that retries its connection writes a row there.
A CREATE TABLE on production, which also waited for the drain, swaps before the true cut.
Right: the write is refused, or it is kept. With `control` there is no CREATE TABLE.

Status: fixed
"""

from threading import Thread

import psycopg2

from lib import CONTROL, Cluster, expect, rows, run, until


ROWS = 600_000


def main():
    cluster = Cluster(shards=2)
    production = cluster.connect()
    rows(production, "CREATE TABLE t (a int, id int, v text, PRIMARY KEY (a, id))")
    on_shard = {
        rows(production, f"INSERT INTO t VALUES ({a}, 0, 'production')", "SELECT anabranch_last_commit()")[0][0][1]: a
        for a in range(1, 9)
    }
    cluster.branch("first")
    url = cluster.url("first").rsplit("/", 1)[0] + "/second"

    def beside(statement):
        thread = Thread(target=cluster.sql, args=("production", statement), daemon=True)
        thread.start()
        return thread

    bulk = beside(f"INSERT INTO t SELECT {on_shard['1']}, g, md5(g::text) FROM generate_series(1, {ROWS}) g")
    until(
        lambda: rows(production, f"SELECT 1 FROM t WHERE a = {on_shard['1']} AND id = {ROWS}"), 150, "no large commit"
    )
    ddl = beside("SELECT 1" if CONTROL else "CREATE TABLE unrelated (id int PRIMARY KEY)")
    cluster.must("branch", "create", "second", "--no-wait")

    def write():
        try:
            connection = psycopg2.connect(url)
            connection.autocommit = True
            return rows(connection, f"INSERT INTO t VALUES ({on_shard['0']}, -1, 'own') RETURNING v")
        except psycopg2.Error:
            return None

    until(write, 120, "the branch takes no write")
    state = cluster.must("branch", "status", "second")["state"]
    bulk.join()
    ddl.join()
    cluster.must("branch", "wait", "second")
    expect(
        cluster.sql("second", f"SELECT v FROM t WHERE a = {on_shard['0']} AND id = -1"),
        [("own",)],
        f"the row that was acknowledged while the branch was {state}",
    )


run(main)
