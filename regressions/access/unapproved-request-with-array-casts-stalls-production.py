"""A developer's merge request, which nobody has approved, makes production's writes take seconds.

Its check holds only casts, which pad each element of an array. The control adds the check, and requests no merge.

Status: fixed
"""
import statistics
import threading
import time

import psycopg2

from lib import CONTROL, Bug, Cluster, rows, run

ARRAY = "'{" + ",".join("1" * 127) + "}'"
CHECK = f"v = 0 OR (CASE WHEN v > 0 THEN {ARRAY} END)::char(256)[]{'::text::text[]' * 57} IS NOT NULL"


def timed(connection, statement):
    start = time.time()
    rows(connection, statement)
    return time.time() - start


def waits(cluster):
    """The median seconds of an update of 400 rows, and of the slowest write to another table beside each."""
    writer, bystander, own, others = cluster.connect(), cluster.connect(), [], []
    for _ in range(3):
        thread = threading.Thread(target=lambda: own.append(timed(writer, "UPDATE big SET v = v + 1 WHERE id <= 400")))
        thread.start()
        beside = [0]
        while thread.is_alive():
            beside.append(timed(bystander, "UPDATE other SET v = v + 1 WHERE id = 1"))
        others.append(max(beside))
    return statistics.median(own), statistics.median(others)


def main():
    cluster = Cluster()
    cluster.sql(
        "production",
        "CREATE TABLE other (id int PRIMARY KEY, v int)",
        "CREATE TABLE big (id int PRIMARY KEY, v int)",
        "INSERT INTO other VALUES (1, 0)",
        *(f"INSERT INTO big SELECT g + {n}00000, 0 FROM generate_series(1, 100000) g" for n in range(11)),
    )
    developer = {"ANABRANCH_TOKEN": cluster.must("user", "add", "dev", "--role", "developer")["token"]}
    cluster.must("branch", "create", "idea", "--paused", env=developer)
    branch = psycopg2.connect(cluster.must("url", "idea", env=developer)["url"])
    branch.autocommit = True
    rows(branch, f"ALTER TABLE big ADD CHECK ({CHECK})")
    before = waits(cluster)
    cluster.sql("production", "UPDATE big SET v = 0 WHERE id <= 400")

    if not CONTROL:
        cluster.must("merge", "request", "idea", env=developer)
    time.sleep(10)
    during = waits(cluster)
    print(f"before: {before}, during: {during}")
    if not CONTROL:
        status = cluster.must("merge", "status", "idea")
        assert status["state"] == "requested", status
    if during[0] > max(1, 10 * before[0]):
        raise Bug(
            f"under a request that nobody approved, an update of 400 rows takes {during[0]:.2f} s, from {before[0]:.2f},"
            f" and a write to another table waits {during[1]:.2f} s, from {before[1]:.2f}"
        )


run(main)
