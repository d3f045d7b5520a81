"""A transaction that is open when a merge adds a foreign key is checked before it commits, and fails with 40001 if it would leave an orphan.

Trigger: two such transactions have each written one good row on one shard, and on the other many good rows and an orphan. They commit together.
Right: both get 40001, and production goes on answering.
The control commits one after the other.

Status: fixed
"""

import time
from concurrent.futures import ThreadPoolExecutor

import psycopg2

from lib import CONTROL, Cluster, expect, rows, run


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
        "CREATE TABLE invoices (account int, id int, PRIMARY KEY (account, id))",
        "CREATE TABLE charges (account int, id int, invoice int, PRIMARY KEY (account, id))",
        "CREATE TABLE unrelated (id int PRIMARY KEY)",
        "INSERT INTO invoices SELECT n, 1 FROM generate_series(1, 10) n",
        "SELECT min(account) FROM invoices GROUP BY anabranch_shard_of(account, 2)",
    )
    cluster.branch("key", "ALTER TABLE charges ADD FOREIGN KEY (account, invoice) REFERENCES invoices")
    for writer, few, many in zip(writers, (one, other), (other, one)):
        rows(
            writer,
            "BEGIN",
            f"INSERT INTO charges VALUES ({few}, 0, 1)",
            f"INSERT INTO charges SELECT {many}, n, 1 + n / 8000 FROM generate_series(1, 8000) n",
        )
    cluster.merge("key")
    commits = list(ThreadPoolExecutor(1 if CONTROL else 2).map(outcome, writers, ["COMMIT"] * 2))
    [writer.close() for writer in writers]
    time.sleep(20 if "40003" in commits else 0)
    rows(reader, "SET statement_timeout = '10s'")
    queries = [
        outcome(reader, f"SELECT count(*) FROM {what}")
        for what in ("charges", "unrelated a JOIN unrelated b USING (id)")
    ]
    expect(
        (commits, queries),
        (["40001"] * 2, ["ok"] * 2),
        "the commits, and later queries of charges and of an unrelated join",
    )


run(main)
