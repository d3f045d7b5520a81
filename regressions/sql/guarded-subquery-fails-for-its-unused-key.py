"""Promise: a subquery that CASE, COALESCE or AND never needs raises no error, as in PostgreSQL.

Trigger: the query's only table read is such a subquery, and its key is computed from a parameter: `id = $1::int` with 'abc'.
Right: the guard's answer. Here it gives 22P02 (or 22012 for `10 / $1`).
Cause: `Execution.requireSchema` chooses an instant for the unused read, and `Access.shardsKnownAtStart` evaluates its key for that.
An error in a value should mean "any shard" there. With `control` the parameter is a number.

Status: fixed
"""

import os
import socket
import struct

import psycopg2

from lib import CONTROL, Cluster, expect, run

QUERY = "SELECT $1::text ~ '^[0-9]+$' AND EXISTS (SELECT 1 FROM t WHERE id = $1::int)"


def message(kind, body):
    return kind + struct.pack("!i", len(body) + 4) + body


def main():
    cluster = Cluster(memory="512MB")
    cluster.sql("production", "CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t VALUES (1)")
    connection = psycopg2.connect(cluster.url(), sslmode="disable", connect_timeout=30)
    wire = socket.socket(fileno=os.dup(connection.fileno()))
    wire.settimeout(60)
    replies, answer = wire.makefile("rb"), []
    wire.sendall(
        message(b"P", b"\0" + QUERY.encode() + b"\0\0\0")
        + message(b"B", b"\0\0" + struct.pack("!hhi3sh", 0, 1, 3, b"123" if CONTROL else b"abc", 0))
        + message(b"E", b"\0" + struct.pack("!i", 0))
        + message(b"S", b"")
    )
    kind = None
    while kind != b"Z":
        kind, length = struct.unpack("!ci", replies.read(5))
        body = replies.read(length - 4)
        answer += {b"D": [body[6:]], b"E": [body]}.get(kind, [])
    expect(answer, [b"f"], "the answer")


run(main)
