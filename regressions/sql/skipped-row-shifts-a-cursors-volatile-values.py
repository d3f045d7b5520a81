"""Promise (Q1; transactions: Locks): a cursor skips the rows that its own transaction has changed before they are fetched, as in PostgreSQL.

Trigger: a query around a `FOR UPDATE` subquery calls volatile functions, and its transaction deletes a row between two fetches.
Right: each row gets its own `current_setting`, and a later subquery keeps the UUID that it had at Bind, so that it locks no further rows.
Cause: `Rehearsal` made every call at Bind, and `Recording` replayed the answers in order, without knowing which row each was for.
With `control` nothing is deleted.

Status: fixed, checked
"""

import os
import socket
import struct

import psycopg2

from lib import CONTROL, Cluster, Postgres, expect, rows, run

ROWS = 500
LOCKED = "(SELECT id FROM t WHERE id < 4 ORDER BY id FOR UPDATE) a"
QUERIES = [
    f"SELECT length(set_config('application_name', id::text, true)) * current_setting('application_name')::int FROM {LOCKED}",
    f"SELECT id FROM (SELECT id, gen_random_uuid() FROM {LOCKED}) b UNION ALL"
    " SELECT 0 FROM (SELECT id FROM t WHERE id > 10 AND u > (SELECT gen_random_uuid()) ORDER BY u LIMIT 2 FOR UPDATE) c",
]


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
        free = len(rows(other, "SELECT id FROM t FOR UPDATE SKIP LOCKED"))
    ask(query("ROLLBACK"))
    return {"rows": found, "rows locked": ROWS - free}


def answers(connection, url):
    rows(
        connection,
        "CREATE TABLE t (id int PRIMARY KEY, u uuid)",
        f"INSERT INTO t SELECT g, gen_random_uuid() FROM generate_series(1, {ROWS}) g",
        f"UPDATE t SET u = 'ffffffff-ffff-ffff-ffff-ffffffffffff' WHERE id > {ROWS - 2}",
    )
    return [play(url, text) for text in QUERIES]


def main():
    cluster, postgres = Cluster(shards=1, memory="512MB"), Postgres()
    expect(answers(cluster.connect(), cluster.url()), answers(postgres.connect(), postgres.url), "what the cursors did")


run(main)
