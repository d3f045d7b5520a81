"""Promise (T2, T14): a query keeps its instant to the last row across a swap, and an open transaction survives a harmless one.

Trigger: a transaction writes a table, and opens a cursor with no FOR UPDATE and a subquery on it for each row. A merge then adds a column to the table that it reads.
Right: all its rows, as without the write. Here the next fetch gives 40001, "the schema changed while the statement was sending rows".
Cause: `PastQueries.run` answers as stale if the table has changed and the transaction is open on that shard (`CrossedSwaps.mayGoOn`), since its writes are in the new schema.
With `control` the transaction writes nothing.

Status: fixed, checked
"""

import os
import socket
import struct

import psycopg2

from lib import CONTROL, Cluster, expect, run

QUERY = b"SELECT (SELECT v FROM t x WHERE x.id = s.id) FROM (SELECT id FROM t ORDER BY id) s"


def message(kind, body):
    return kind + struct.pack("!i", len(body) + 4) + body


def fetch(count):
    return message(b"E", b"cursor\0" + struct.pack("!i", count)) + message(b"S", b"")


def main():
    cluster = Cluster(shards=1, memory="512MB")
    cluster.sql(
        "production",
        "CREATE TABLE t (id int PRIMARY KEY, v int)",
        "INSERT INTO t VALUES (1, 1), (2, 2), (3, 3)",
    )
    cluster.branch("b", "ALTER TABLE t ADD note text")
    connection = psycopg2.connect(cluster.url(), sslmode="disable", connect_timeout=30)
    wire = socket.socket(fileno=os.dup(connection.fileno()))
    wire.settimeout(60)
    replies = wire.makefile("rb")

    def ask(request):
        wire.sendall(request)
        found = []
        while True:
            kind, length = struct.unpack("!ci", replies.read(5))
            body = replies.read(length - 4)
            if kind == b"E":
                found.append(body)
            if kind == b"D":
                found.append(body[6:])
            if kind == b"Z":
                return found

    def query(text):
        return ask(message(b"Q", text.encode() + b"\0"))

    query("BEGIN")
    query("SELECT 1" if CONTROL else "UPDATE t SET v = 3 WHERE id = 3")
    parse = message(b"P", b"\0" + QUERY + b"\0\0\0")
    found = ask(parse + message(b"B", b"cursor\0\0" + struct.pack("!hhh", 0, 0, 0)) + fetch(1))
    cluster.merge("b")
    expect(found + ask(fetch(0)), [b"1", b"2", b"3"], "the cursor's rows")


run(main)
