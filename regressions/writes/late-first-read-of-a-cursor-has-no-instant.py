"""A query whose only read of a table comes after its first row has no instant until then.

Promise: "A long result keeps its instant to the last row, also across a schema swap", with PostgreSQL's result.
Trigger, with no fault: a cursor over a series has given its first row, which did not need its one subquery on t. Then another client deletes
the rows of t; for a second such cursor, t is merged. Right: each counts the rows that t had when it began, as on PostgreSQL.
With `control` the first row needs the subquery too.

Cause: a statement with one read has no `ReadSet`, so `Execution.readPoint` is null and the read chooses its instant when it runs. `Execution.requireSchema`
then only checks the schema of that moment, and `LateRows` guards only against the transaction's own writes.

Status: fixed
"""

import os
import socket
import struct

import psycopg2

from lib import CONTROL, Cluster, expect, run


class Cursor:
    """A portal, as JDBC's setFetchSize and pg-cursor use. psycopg2 only logs in."""

    def __init__(self, url, sql):
        self.connection = psycopg2.connect(url, sslmode="disable")
        self.socket = socket.socket(fileno=os.dup(self.connection.fileno()))
        self.socket.settimeout(40)
        self.input = self.socket.makefile("rb")
        self.talk((b"Q", b"BEGIN\0"))
        self.talk((b"P", b"\0" + sql.encode() + bytes(3)), (b"B", b"c" + bytes(8)), (b"S", b""))

    def talk(self, *messages):
        self.socket.sendall(b"".join(kind + struct.pack("!i", len(body) + 4) + body for kind, body in messages))
        found = []
        while True:
            kind, size = struct.unpack("!ci", self.input.read(5))
            body = self.input.read(size - 4)
            if kind == b"Z":
                return found
            if kind == b"D":
                found.append(body[6:].decode())
            if kind == b"E":
                found.append(" ".join(field[1:].decode() for field in body.split(b"\0") if field[:1] in (b"C", b"M")))

    def fetch(self, count):
        return self.talk((b"E", b"c\0" + struct.pack("!i", count)), (b"S", b""))


def main():
    cluster = Cluster(shards=2, memory="512MB")
    fill = "INSERT INTO t VALUES (1, 'one'), (2, 'two')"
    cluster.sql("production", "CREATE TABLE t (k int PRIMARY KEY, name text)", fill)
    cluster.branch("dev", "ALTER TABLE t ADD extra int")
    query = f"SELECT CASE WHEN g > {0 if CONTROL else 1} THEN (SELECT count(*) FROM t) ELSE 2 END FROM generate_series(1, 2) g"
    got = {}
    for name, meanwhile in (
        ("merge", lambda: cluster.merge("dev")),
        ("delete", lambda: cluster.sql("production", "DELETE FROM t")),
    ):
        cursor = Cursor(cluster.url(), query)
        got[name] = cursor.fetch(1)
        meanwhile()
        got[name] += cursor.fetch(0)
    expect(got, dict.fromkeys(got, ["2", "2"]), "the cursors' rows")


run(main)
