"""Promise (Q1; transactions: Locks): a cursor skips the rows that its own transaction has changed before they are fetched, as in PostgreSQL.

Trigger: a query around a `FOR UPDATE` subquery takes an advisory lock for each row, and its transaction deletes a row between two fetches.
Right: the skipped row calls nothing. Here its advisory lock is held.
Cause: `Rehearsal` makes every call at Bind, before it is known which rows will be skipped.
With `control` nothing is deleted.

Status: open
"""

import os
import socket
import struct

import psycopg2

from lib import CONTROL, Cluster, Postgres, expect, rows, run

QUERY = "SELECT id * pg_try_advisory_xact_lock(id)::int FROM (SELECT id FROM t ORDER BY id FOR UPDATE) a"


def message(kind, body):
    return kind + struct.pack("!i", len(body) + 4) + body


def query(text):
    return message(b"Q", text.encode() + b"\0")


def fetch(count):
    return message(b"E", b"cursor\0" + struct.pack("!i", count)) + message(b"S", b"")


def play(url, text):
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

    ask(query("BEGIN"))
    parse = message(b"P", b"\0" + text.encode() + b"\0" + struct.pack("!h", 0))
    ask(parse + message(b"B", b"cursor\0\0" + struct.pack("!hhh", 0, 0, 0)) + message(b"S", b""))
    found = ask(fetch(1))
    if not CONTROL:
        ask(query("DELETE FROM t WHERE id = 2"))
    found += ask(fetch(0))
    with psycopg2.connect(url, connect_timeout=30) as other:
        unheld = rows(other, "SELECT pg_try_advisory_xact_lock(2)")[0][0]
    ask(query("ROLLBACK"))
    return {"rows": found, "advisory lock 2 is free": unheld}


def answers(connection, url):
    rows(connection, "CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t VALUES (1), (2), (3)")
    return play(url, QUERY)


def main():
    cluster, postgres = Cluster(shards=1, memory="512MB"), Postgres()
    expect(answers(cluster.connect(), cluster.url()), answers(postgres.connect(), postgres.url), "what the cursor did")


run(main)
