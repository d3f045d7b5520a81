"""pg_stat_activity shows a simple query with the values of whoever first sent one of that shape, also to another user.

Status: fixed
"""
import os
import subprocess

import psycopg2

from lib import CONTROL, HOME, PORT, Cluster, expect, rows, run


def main():
    cluster = Cluster()
    token = cluster.must("user", "add", "billing", "--role", "application")["token"]
    url = subprocess.run(
        [f"{HOME}/anabranch", "url", "production", "--server", f"http://127.0.0.1:{PORT + 10}"],
        env={**os.environ, "ANABRANCH_TOKEN": token},
        check=True,
        capture_output=True,
        text=True,
    ).stdout.strip()
    admin = cluster.connect()
    rows(admin, "CREATE TABLE logins (id int PRIMARY KEY, secret text)", "INSERT INTO logins VALUES (1, ''), (2, '')")
    if not CONTROL:
        rows(admin, "BEGIN", "UPDATE logins SET secret = 'never committed' WHERE id = 1", "ROLLBACK")
    worker, sent = psycopg2.connect(url), "UPDATE logins SET secret = 'mine' WHERE id = 2"
    pid = rows(worker, "SELECT pg_backend_pid()")[0][0]
    rows(worker, sent)
    shown = rows(psycopg2.connect(url), f"SELECT usename, query FROM pg_stat_activity WHERE pid = {pid}")
    expect(shown, [("billing", sent)], "what billing sees as its own connection's statement")


run(main)
