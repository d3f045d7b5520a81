"""A FOR UPDATE cursor skips the rows that its own transaction changed before it fetched them, as in PostgreSQL.

Trigger: a transaction fetches one of four rows from a named portal whose FOR UPDATE is in a part of a UNION ALL,
updates the third, deletes the fourth, and fetches the rest.
psycopg2 has no portals, so the script logs in with it and then speaks the protocol on its socket.
Right: rows 1 and 2, as on PostgreSQL.
With `control` the transaction changes only the row that it has fetched.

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

    ask(query("CREATE TABLE t (id int PRIMARY KEY, v int)"))
    ask(query("INSERT INTO t SELECT n, 0 FROM generate_series(1, 4) n"))
    ask(query("BEGIN"))
    text = b"SELECT id FROM (SELECT id FROM t ORDER BY id FOR UPDATE) s UNION ALL SELECT 0 WHERE false"
    parse = message(b"P", b"locking\0" + text + b"\0" + struct.pack("!h", 0))
    bind = message(b"B", b"cursor\0locking\0" + struct.pack("!hhh", 0, 0, 0))
    first = ask(parse + bind + fetch(1))
    ask(query(f"UPDATE t SET v = 1 WHERE id = {1 if CONTROL else 3}"))
    ask(query(f"DELETE FROM t WHERE id = {1 if CONTROL else 4}"))
    return first + ask(fetch(0))


def main():
    right = play(Postgres().url)
    assert right == ([1, 2, 3, 4] if CONTROL else [1, 2]), right
    expect(play(Cluster(shards=1, memory="512MB").url()), right, "the cursor's rows")


run(main)
