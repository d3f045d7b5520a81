"""Promise: a branch edit must not stall the stream. Other branches go on, and a branch can be dropped. 57P03 comes after 20 s.

Trigger: one branch runs `ADD score numeric USING ln(p)` while the table is empty. Later production inserts 200 rows whose p is about 1e-1000.
PostgreSQL takes milliseconds for each such logarithm, and Anabranch seconds. There is no fault.
Right: another branch, which has no edits, takes a write to another table within 30 s. The control's values are about 1e-10.

Status: fixed
"""

import subprocess
import threading
import time

import psycopg2

from lib import Bug, CONTROL, Cluster, run


def main():
    cluster = Cluster(shards=1)
    cluster.sql(
        "production", "CREATE TABLE odds (id int PRIMARY KEY, p numeric)", "CREATE TABLE orders (id int PRIMARY KEY)"
    )
    cluster.branch("other")
    cluster.branch("edit", "ALTER TABLE odds ADD score numeric USING ln(p)")
    cluster.url("other")
    cluster.sql(
        "production", f"INSERT INTO odds SELECT g, g * 1e-{10 if CONTROL else 1000} FROM generate_series(1, 200) g"
    )
    time.sleep(3)

    def write(key):
        outcome = ["no answer in 30 s"]

        def attempt():
            try:
                outcome[0] = cluster.sql("other", f"INSERT INTO orders VALUES ({key})")
            except psycopg2.Error as error:
                outcome[0] = error.pgcode or "cannot connect"

        thread = threading.Thread(target=attempt, daemon=True)
        thread.start()
        thread.join(30)
        return outcome[0]

    def command(*words):
        try:
            return f"exit {cluster.cli(*words, timeout=20)[0]}"
        except subprocess.TimeoutExpired:
            return "no answer in 20 s"

    first = write(1)
    if first:
        dropped = command("branch", "drop", "edit")
        cluster.kill("branch-1")
        command("start-node", "branch-1")
        raise Bug(
            f"a write on the other branch: {first}; branch drop: {dropped}; the write after a restart of the node: {write(2)}"
        )


run(main)
