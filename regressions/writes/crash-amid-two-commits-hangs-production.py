"""A commit across shards ends on all or none through a crash, and production then goes on.

Trigger: two transactions insert valid children under a foreign key, each one row on one shard and 12,000 on the other. They sit idle, and commit together.
The node is killed a moment later, when the small parts may have voted and the others not, and is started again. It tries several moments.
All but the first try follow a clean restart, after which the large parts take longer to vote.
Right: each commits or gets 40001, and queries answer.
The control's table has no foreign key.

Status: fixed
"""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg2

from lib import CONTROL, Bug, Cluster, rows, run


def outcome(connection, statement):
    try:
        rows(connection, statement)
        return "ok"
    except psycopg2.Error as error:
        return error.pgcode


def main():
    cluster = Cluster(shards=2)
    reader, writers = cluster.connect(), [cluster.connect(), cluster.connect()]
    [(one,), (other,)] = rows(
        reader,
        "CREATE TABLE accounts (id int PRIMARY KEY)",
        f"CREATE TABLE charges (account int {'' if CONTROL else 'REFERENCES accounts'}, id serial, PRIMARY KEY (account, id))",
        "CREATE TABLE unrelated (id int PRIMARY KEY)",
        "INSERT INTO accounts SELECT generate_series(1, 10)",
        "SET statement_timeout = '10s'",
        "SELECT min(id) FROM accounts GROUP BY anabranch_shard_of(id, 2)",
    )
    for turn, delay in enumerate((0.025, 0.15, 0.3, 0.09)):
        for writer, few, many in zip(writers, (one, other), (other, one)):
            rows(
                writer,
                "BEGIN",
                f"INSERT INTO charges SELECT {few} UNION ALL SELECT {many} FROM generate_series(1, 12000)",
            )
        time.sleep(4)
        if turn:
            cluster.kill("production-1", signal.SIGTERM)
            cluster.start("production-1")
            rows(reader, "INSERT INTO unrelated SELECT generate_series(1, 9)", "DELETE FROM unrelated")
        [pid] = cluster.pids("production-1")
        commits = ThreadPoolExecutor().map(outcome, writers, ["COMMIT"] * 2)
        time.sleep(delay)
        os.kill(pid, signal.SIGKILL)
        cluster.kill("production-1")
        cluster.start("production-1")
        commits = list(commits)
        time.sleep(10 if "40003" in commits else 0)
        queries = [
            outcome(reader, f"SELECT count(*) FROM {what}")
            for what in ("charges", "unrelated a JOIN unrelated b USING (id)")
        ]
        if queries != ["ok"] * 2:
            raise Bug(
                f"in try {turn + 1} the commits got {commits}, and later queries of charges and of an unrelated join {queries}"
            )


run(main)
