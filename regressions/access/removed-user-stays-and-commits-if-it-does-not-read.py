"""A removed user's session goes on while its client does not read: it keeps its row locks, and later commits.

The control reads the answer at once, so that the session is idle in its transaction when its user is removed.

Status: fixed, checked
"""
import os
import socket
import time

import psycopg2

from lib import CONTROL, Bug, Cluster, rows, run, until
from wire import message


def main():
    cluster = Cluster()
    admin = cluster.connect()
    rows(admin, "CREATE TABLE accounts (id int PRIMARY KEY, balance int)", "INSERT INTO accounts VALUES (1, 100)")
    token = cluster.must("user", "add", "billing", "--role", "application")["token"]
    url = cluster.must("url", "production", env={"ANABRANCH_TOKEN": token})["url"]
    assert url.startswith("postgresql://billing:"), url
    login = psycopg2.connect(url, sslmode="disable")
    client = socket.socket(fileno=os.dup(login.fileno()))
    client.settimeout(30)

    text = "BEGIN; UPDATE accounts SET balance = 0 WHERE id = 1; SELECT repeat('x', 15000000)"
    client.sendall(message(b"Q", (text + ("" if CONTROL else "; COMMIT")).encode() + b"\0"))
    tail = b""
    while CONTROL and not tail.endswith(b"Z\0\0\0\5T"):
        tail = tail[-6:] + client.recv(1 << 20)
    sessions = "SELECT state FROM pg_stat_activity WHERE usename = 'billing'"
    until(lambda: rows(admin, sessions + " AND query LIKE '%repeat%'"), 30, "the query did not start")
    time.sleep(2)
    assert rows(admin, "SELECT balance FROM accounts") == [(100,)], "it committed too early"

    cluster.must("user", "remove", "billing")
    time.sleep(15)
    wrong = []
    if rows(admin, sessions):
        wrong.append("its session is still there")
    try:
        rows(admin, "SET lock_timeout = '2s'", "UPDATE accounts SET balance = balance WHERE id = 1")
    except psycopg2.errors.LockNotAvailable:
        wrong.append("it still holds its row lock")
    try:
        while client.recv(1 << 20):
            pass
    except ConnectionError:
        pass
    if rows(admin, "SELECT balance FROM accounts") != [(100,)]:
        wrong.append("its transaction committed once the client read on")
    if wrong:
        raise Bug("15 s after the user was removed, " + "; ".join(wrong))


run(main)
