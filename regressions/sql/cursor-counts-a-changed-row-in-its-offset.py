"""Promise (Q1; transactions: Locks): a cursor skips the rows that its own transaction has changed before they are fetched, as in PostgreSQL.

Trigger: between Bind and the first Execute of `... OFFSET 2 FOR UPDATE`, the transaction deletes a row that the OFFSET passes over.
Right: that row no longer counts, so the cursor begins one row later. Here it gives a row that PostgreSQL does not.
Cause: `LockTrail.paged` drops the OFFSET's rows at Bind and keeps no step for them, so `LockedRows` never checks them.
With `control` nothing is deleted.

Status: fixed
"""

import os
import socket
import struct

import psycopg2

from lib import CONTROL, Cluster, Postgres, expect, run


def message(kind, body):
    return kind + struct.pack("!i", len(body) + 4) + body


def query(text):
    return message(b"Q", text.encode() + b"\0")


def fetch(count):
    return message(b"E", b"cursor\0" + struct.pack("!i", count)) + message(b"S", b"")


def play(url):
    connection = psycopg2.connect(url, sslmode="disable", connect_timeout=30)
    wire = socket.socket(fileno=os.dup(connection.fileno()))
    wire.settimeout(60)
    replies = wire.makefile("rb")

    def ask(request):
        """Gives the numbers in the answer's only column."""
        wire.sendall(request)
        found = []
        while True:
            kind, length = struct.unpack("!ci", replies.read(5))
            body = replies.read(length - 4)
            if kind == b"E":
                raise RuntimeError(body)
            if kind == b"D":
                found.append(int(body[6:]))
            if kind == b"Z":
                return found

    ask(query("CREATE TABLE t (id int PRIMARY KEY)"))
    ask(query("INSERT INTO t SELECT generate_series(1, 5)"))
    ask(query("BEGIN"))
    parse = message(b"P", b"locking\0SELECT id FROM t ORDER BY id OFFSET 2 FOR UPDATE\0" + struct.pack("!h", 0))
    ask(parse + message(b"B", b"cursor\0locking\0" + struct.pack("!hhh", 0, 0, 0)) + message(b"S", b""))
    if not CONTROL:
        ask(query("DELETE FROM t WHERE id = 1"))
    return ask(fetch(0))


def main():
    expect(play(Cluster(shards=1, memory="512MB").url()), play(Postgres().url), "the cursor's rows")


run(main)
