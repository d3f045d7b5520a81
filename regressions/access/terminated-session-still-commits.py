"""pg_terminate_backend answers true, and the session's transaction then commits all the same.

The session is sending a query's last row to a slow client, and COMMIT is the next statement of its query string.
The control leaves that COMMIT out.

Status: fixed, checked
"""
import os
import socket
import time

import psycopg2

from lib import CONTROL, Cluster, expect, rows, run, until
from wire import message


def main():
    cluster = Cluster()
    admin = cluster.connect()
    rows(admin, "CREATE TABLE accounts (id int PRIMARY KEY)", "INSERT INTO accounts VALUES (1), (2), (3)")
    login = psycopg2.connect(cluster.url(), sslmode="disable")
    client, pid = socket.socket(fileno=os.dup(login.fileno())), login.get_backend_pid()
    client.settimeout(30)
    text = "BEGIN; DELETE FROM accounts; SELECT repeat('x', 15000000)" + ("" if CONTROL else "; COMMIT")
    client.sendall(message(b"Q", text.encode() + b"\0"))
    running = f"SELECT 1 FROM pg_stat_activity WHERE pid = {pid} AND query LIKE '%repeat%'"
    until(lambda: rows(admin, running), 30, "the query did not start")
    time.sleep(2)

    assert rows(admin, f"SELECT pg_terminate_backend({pid})") == [(True,)]
    time.sleep(0.5)
    assert rows(admin, "SELECT count(*) FROM accounts") == [(3,)], "it committed too early"
    try:
        while client.recv(1 << 20):
            pass
    except ConnectionError:
        pass
    expect(rows(admin, "SELECT count(*) FROM accounts"), [(3,)], "rows after the deleting session was terminated")


run(main)
