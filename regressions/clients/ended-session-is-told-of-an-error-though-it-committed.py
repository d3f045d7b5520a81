"""Any error but 40003 means that a write did not commit, and a session that is ended with 57P01 commits nothing more.

A session that is ended while its write commits gets 57P01 as that write's only answer, though the gateway knows that it
has committed. PostgreSQL and 0.4.0 first confirm the write. A client that repeats it stores it twice.
The control cancels the statement and leaves the session.

Status: fixed, checked
"""
import os
import socket
import struct
import threading

import psycopg2

from lib import CONTROL, Cluster, expect, rows, run
from wire import message


def insert_until_error(line, first):
    """Gives the key of the last INSERT, and its SQLSTATE if it had an error and no confirmation."""
    replies = line.makefile("rb")
    for key in range(first, first + 200):
        confirmed = False
        line.sendall(message(b"Q", b"INSERT INTO t VALUES (%d)\0" % key))
        while True:
            kind, length = struct.unpack("!ci", replies.read(5))
            body = replies.read(length - 4)
            confirmed |= kind == b"C"
            if kind == b"E":
                return key, None if confirmed else next(f[1:].decode() for f in body.split(b"\0") if f[:1] == b"C")
            if kind == b"Z":
                break
    return key, None


def main():
    cluster = Cluster()
    admin, wrong = cluster.connect(), []
    rows(admin, "CREATE TABLE t (id int PRIMARY KEY)")
    for turn in range(30):
        login = psycopg2.connect(cluster.url(), sslmode="disable")
        stop = f"SELECT pg_{'cancel' if CONTROL else 'terminate'}_backend({login.get_backend_pid()})"
        with socket.socket(fileno=os.dup(login.fileno())) as line:
            line.settimeout(60)
            timer = threading.Timer(0.05, rows, (admin, stop))
            timer.start()
            try:
                key, state = insert_until_error(line, turn * 1000)
            except (OSError, struct.error):
                state = None
            timer.join()
        login.close()
        if state not in (None, "40003") and rows(admin, f"SELECT 1 FROM t WHERE id = {key}"):
            wrong.append(state)
    expect(wrong, [], "the errors of those writes of 30 that committed all the same")


run(main)
