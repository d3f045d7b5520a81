"""Promise: statement_timeout works.

Trigger: the shards are silent, and a client prepares a statement with Parse, Describe and Sync, as pgx and asyncpg do.
Right: an answer or 57014 after the timeout of 1 s. Here it waits for 20 s. So does a Bind whose parameter is malformed.
Cause: `Conversation` starts the timer only for Parse and Execute, but `refreshFor` and `PortalBinder.check` wait for the schema too.
With `control` the client sends Bind and Execute in the place of Describe.

Status: fixed, checked
"""

import os
import signal
import socket
import struct
import time

import psycopg2

from lib import CONTROL, Bug, Cluster, rows, run


def message(kind, body):
    return kind + struct.pack("!i", len(body) + 4) + body


def main():
    cluster = Cluster(shards=1, memory="512MB")
    cluster.sql("production", "CREATE TABLE t (id int PRIMARY KEY)")
    connection = psycopg2.connect(cluster.url(), sslmode="disable", connect_timeout=30)
    connection.autocommit = True
    rows(connection, "SELECT * FROM t", "SET statement_timeout = '1s'")
    wire = socket.socket(fileno=os.dup(connection.fileno()))
    wire.settimeout(60)
    replies = wire.makefile("rb")
    execute = message(b"B", bytes(8)) + message(b"E", bytes(5))
    cluster.send("production-1", signal.SIGSTOP)
    began = time.time()
    wire.sendall(
        message(b"P", b"\0SELECT * FROM t\0\0\0") + (execute if CONTROL else message(b"D", b"S\0")) + message(b"S", b"")
    )
    kind = None
    while kind != b"Z":
        kind, length = struct.unpack("!ci", replies.read(5))
        replies.read(length - 4)
    if time.time() - began > 8:
        raise Bug(f"a timeout of 1 s took {time.time() - began:.0f} s")


run(main)
