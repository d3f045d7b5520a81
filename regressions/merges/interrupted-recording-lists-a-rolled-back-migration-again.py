"""A recording that dies between its commit and its note can later list a migration again that production has rolled back.

Trigger: the command is killed just after its commit; a lock and a stopped catalog hold it there. The migration is rolled
back on production, whose table is empty. The first command, which had failed, is then repeated.
Right: the history stays empty. In the control the first command ends by itself.

Status: fixed
"""
import subprocess

from lib import CONTROL, HOME, Cluster, expect, rows, run, until

HISTORY = "SELECT name FROM sequelizemeta"


def main():
    cluster = Cluster(shards=1, memory="512MB")
    holder = cluster.connect()
    rows(holder, "CREATE TABLE sequelizemeta (name text PRIMARY KEY)", "CREATE TABLE invoices (id int PRIMARY KEY)")
    cluster.branch("up", "ALTER TABLE invoices ADD tax int", "INSERT INTO sequelizemeta VALUES ('tax')")
    cluster.merge("up")
    if CONTROL:
        cluster.must("record-migrations", "up")
    else:
        rows(holder, "BEGIN", "INSERT INTO sequelizemeta VALUES ('tax')")
        command = subprocess.Popen([f"{HOME}/anabranch", "record-migrations", "up", "--dir", cluster.dir])
        until(
            lambda: cluster.sql("production", "SELECT 1 FROM pg_stat_activity WHERE wait_event_type = 'Lock'"),
            60,
            "no wait",
        )
        cluster.kill("catalog-1")
        rows(holder, "ROLLBACK")
        until(lambda: rows(holder, HISTORY) or command.poll() is not None, 60, "no commit")
        command.kill()
        command.wait()
        cluster.start("catalog-1")
        cluster.all_up()
    rows(holder, "ALTER TABLE invoices DROP tax", "DELETE FROM sequelizemeta WHERE name = 'tax'")
    code, _ = cluster.cli("record-migrations", "up")
    expect(rows(holder, HISTORY), [], f"after exit {code}, the history of a production without the column")


run(main)
