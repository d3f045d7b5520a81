"""A query reads one instant, through subqueries and to its last row (T2), as in PostgreSQL.

Trigger: a FOR UPDATE cursor under a LIMIT has a subquery on another table. After its first row, the transaction changes that table,
and a row that the cursor has yet to give, so that the cursor takes another in its place.
Right: the subquery of that row too sees the other table as it was when the cursor began.
With `control` the transaction leaves the other table alone.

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
    ask(query("CREATE TABLE prices (id int PRIMARY KEY, price int)"))
    ask(query("INSERT INTO t SELECT n, 0 FROM generate_series(1, 4) n"))
    ask(query("INSERT INTO prices SELECT n, n FROM generate_series(1, 4) n"))
    ask(query("BEGIN"))
    text = b"SELECT (SELECT price FROM prices WHERE prices.id = s.id) FROM (SELECT id FROM t ORDER BY id LIMIT 3 FOR UPDATE) s"
    parse = message(b"P", b"locking\0" + text + b"\0" + struct.pack("!h", 0))
    bind = message(b"B", b"cursor\0locking\0" + struct.pack("!hhh", 0, 0, 0))
    first = ask(parse + bind + fetch(1))
    ask(query("DELETE FROM t WHERE id = 2"))
    if not CONTROL:
        ask(query("UPDATE prices SET price = price + 100"))
    return first + ask(fetch(0))


def main():
    right = play(Postgres().url)
    assert right == [1, 3, 4], right
    expect(play(Cluster(shards=1, memory="512MB").url()), right, "the cursor's rows")


run(main)
