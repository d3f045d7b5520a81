"""A developer's merge request, which nobody has approved, stops production's scans long after the command has failed.

For its estimate of the disk, production's leaders convert sample rows with the branch's expressions, however costly.
Each of the catalog's retries starts that again, and nothing ends it. The control's expressions are cheap.

Status: fixed
"""
import os
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg2

from lib import CONTROL, Bug, Cluster, rows, run

VALUE = "v LIKE '%b'" if CONTROL else "repeat(v, 20000) LIKE '%' || repeat(v, 5000) || '_b'"


def main():
    cluster = Cluster()
    cluster.sql(
        "production",
        "CREATE TABLE t (id int PRIMARY KEY, v text)",
        "CREATE TABLE other (id int PRIMARY KEY, n int)",
        "INSERT INTO t VALUES (1, 'a')",
        "INSERT INTO other SELECT g, 0 FROM generate_series(1, 50000) g",
    )
    developer = {"ANABRANCH_TOKEN": cluster.must("user", "add", "dev", "--role", "developer")["token"]}
    cluster.must("branch", "create", "idea", "--paused", env=developer)
    branch = psycopg2.connect(cluster.must("url", "idea", env=developer)["url"])
    branch.autocommit = True
    rows(
        branch,
        "ALTER TABLE t " + ", ".join(f"ADD c{n} bool USING CASE WHEN id > 1 THEN {VALUE} END" for n in range(500)),
    )
    cluster.sql("production", "INSERT INTO t SELECT g, 'a' FROM generate_series(2, 10) g")

    # Only to spare the machine: the node's busy threads would take every processor.
    (node,) = cluster.pids("production-1")
    for thread in os.listdir(f"/proc/{node}/task"):
        try:
            os.sched_setaffinity(int(thread), sorted(os.sched_getaffinity(0))[-3:])
        except ProcessLookupError:
            pass
    with ThreadPoolExecutor(5) as threads:
        answers = list(threads.map(lambda _: cluster.cli("merge", "request", "idea", env=developer), range(5)))
    print("the requests exited", [code for code, _ in answers])
    time.sleep(5)

    failed = []
    for statement in (
        "UPDATE other SET n = 1 WHERE id = 1",
        "SELECT sum(n) FROM other",
        "SELECT n FROM other WHERE id = 2",
    ):
        try:
            cluster.sql("production", "SET statement_timeout = '10s'", statement)
        except psycopg2.Error as error:
            failed.append(f"{statement} gives {error.pgcode or error}")
    if failed:
        raise Bug("after the requests have ended, " + "; ".join(failed))


run(main)
