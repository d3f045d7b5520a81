"""After the catalog is put back from a copy, `user remove` and `user token` succeed but revoke nothing in SQL.

Promise: a removal or a new token reaches the shards that are up before the command returns, and ends the user's sessions.
Trigger: the catalog's folder is restored from a copy that is a few changes of users old. Its count of those changes is
then below the shards', and they answer "done" to every list of users that they ignore.
Right: the old passwords no longer open production; or the catalog, or those commands, refuse to run.
The control puts back a copy of the catalog's present folder.

Status: fixed
"""

import shutil
import signal
import time

import psycopg2

from lib import CONTROL, Cluster, expect, rows, run


def copy_catalog(cluster):
    cluster.kill("catalog-1", signal.SIGTERM)
    shutil.copytree(cluster.data("catalog-1"), f"{cluster.dir}/backup")
    cluster.must("up")


def can_write(url):
    try:
        with psycopg2.connect(url, connect_timeout=20) as connection:
            rows(connection, "UPDATE invoices SET cents = 0")
        return True
    except psycopg2.OperationalError:
        return False


def main():
    cluster = Cluster(memory="512MB")
    cluster.sql(
        "production", "CREATE TABLE invoices (id int PRIMARY KEY, cents int)", "INSERT INTO invoices VALUES (1, 100)"
    )
    urls = {}
    for user in ("removed", "rotated"):
        token = cluster.must("user", "add", user, "--role", "application")["token"]
        urls[user] = cluster.must("url", "production", env={"ANABRANCH_TOKEN": token})["url"]
    if not CONTROL:
        copy_catalog(cluster)
    for user in ("ana", "ben", "cy"):
        cluster.must("user", "add", user, "--role", "developer")
    if CONTROL:
        copy_catalog(cluster)

    cluster.kill("catalog-1", signal.SIGTERM)
    shutil.rmtree(cluster.data("catalog-1"))
    shutil.copytree(f"{cluster.dir}/backup", cluster.data("catalog-1"))
    if cluster.cli("up")[0]:
        return
    revoked = [
        user for user, verb in (("removed", "remove"), ("rotated", "token")) if cluster.cli("user", verb, user)[0] == 0
    ]
    time.sleep(8)
    expect(
        [user for user in revoked if can_write(urls[user])],
        [],
        "users who write production with a password that was revoked with exit 0",
    )


run(main)
