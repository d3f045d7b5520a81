"""Promise: a supported statement gives PostgreSQL's result and SQLSTATE.

Trigger: a parameter is sent without a type, as node-postgres and postgres.js do. It is cast where it is first written, in the select list,
and is compared with a date column in WHERE. Or it fills two columns of an INSERT ... SELECT.
Right: PostgreSQL's rows, or its 42P08. Here the parameter becomes a date, and midnight is returned and stored in place of the time.
The control casts every mention.

Status: fixed
"""

import ctypes

from lib import CONTROL, Cluster, Postgres, expect, rows, run

pq = ctypes.CDLL("libpq.so.5")
pq.PQconnectdb.restype = pq.PQexecParams.restype = ctypes.c_void_p
pq.PQresultErrorField.restype = pq.PQgetvalue.restype = ctypes.c_char_p

TABLES = [
    "CREATE TABLE invoices (id int PRIMARY KEY, due date)",
    "CREATE TABLE reminders (id int PRIMARY KEY, day date, sent timestamptz)",
    "INSERT INTO invoices VALUES (1, '2024-01-01')",
]
P = "$1::timestamptz" if CONTROL else "$1"
STATEMENTS = [
    f"INSERT INTO reminders (id, sent) SELECT id, $1::timestamptz FROM invoices WHERE due <= {P} RETURNING sent",
    f"SELECT $1::timestamptz - due FROM invoices WHERE due <= {P}",
    f"SELECT count(*) FILTER (WHERE due < $1::timestamptz - interval '30 days') FROM invoices WHERE due < {P}",
    f"INSERT INTO reminders SELECT 2, {P}, {P} RETURNING sent",
]


def play(url):
    client = ctypes.c_void_p(pq.PQconnectdb(url.encode()))
    values = (ctypes.c_char_p * 1)(b"2024-01-31T15:30:00Z")
    results = [ctypes.c_void_p(pq.PQexecParams(client, s.encode(), 1, None, values, None, None, 0)) for s in STATEMENTS]
    return [pq.PQresultErrorField(result, ord("C")) or pq.PQgetvalue(result, 0, 0) for result in results]


def main():
    postgres, cluster = Postgres(), Cluster()
    rows(postgres.connect(), *TABLES)
    cluster.sql("production", *TABLES)
    expect(play(cluster.url()), play(postgres.url), "the answers")


run(main)
