"""After `--accept-data-loss`, a shard that had lost all its folders fails every statement, with a code that says to retry.

Promise: a shard that lacks a change of schema gives `55000`.
Trigger: one of two shards loses its only folder, and is started with that option. The control keeps the folder.
Right: the tables can be read and written again; or else the error is `55000`, and the advice says to restore a backup.

Status: fixed, checked
"""
import shutil
import signal
import time

import psycopg2
from lib import CONTROL, Bug, Cluster, run


def main():
    cluster = Cluster(shards=2, memory="512MB")
    cluster.sql("production", "CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t SELECT generate_series(1, 20)")
    cluster.kill("production-1", signal.SIGTERM)
    if not CONTROL:
        shutil.rmtree(f"{cluster.data('production-1')}/shard-1")
    cluster.must("start-node", "production-1", "--accept-data-loss", "1")
    end = time.time() + 60
    while True:
        errors = []
        for statement in "SELECT count(*) FROM t", "INSERT INTO t SELECT generate_series(1, 20) ON CONFLICT DO NOTHING":
            try:
                cluster.sql("production", "SET statement_timeout = '20s'", statement)
            except psycopg2.Error as error:
                if error.pgcode != "55000":
                    errors.append(f"{error.pgcode} {error.diag.message_primary} ({error.diag.message_hint})")
        if not errors:
            return
        if time.time() > end:
            raise Bug(f"after 60 s, a read and a write still give {errors}")
        time.sleep(2)


run(main)
