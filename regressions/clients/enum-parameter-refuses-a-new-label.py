"""Once `merge apply` has returned, every statement on every connection sees the new schema.

A statement that reads no table, and whose parameter the driver declares as an enum by its OID, goes by the gateway's
old schema: it refuses a new label with 22P02, until another statement has asked a shard. The control reads a table.

Status: fixed, checked
"""
import ctypes

from lib import CONTROL, Cluster, expect, run


def main():
    cluster = Cluster()
    cluster.sql("production", "CREATE TYPE mood AS ENUM ('sad', 'happy')", "CREATE TABLE t (id int PRIMARY KEY)")
    [(oid,)] = cluster.sql("production", "SELECT oid FROM pg_type WHERE typname = 'mood'")
    pq = ctypes.CDLL("libpq.so.5")
    pq.PQconnectdb.restype = pq.PQexecParams.restype = ctypes.c_void_p
    pq.PQgetvalue.restype = pq.PQresultErrorMessage.restype = ctypes.c_char_p
    connection = ctypes.c_void_p(pq.PQconnectdb(cluster.url().encode()))

    def ask(query, label):
        types, values = (ctypes.c_uint * 1)(oid), (ctypes.c_char_p * 1)(label)
        result = ctypes.c_void_p(pq.PQexecParams(connection, query, 1, types, values, None, None, 0))
        return pq.PQresultErrorMessage(result) or pq.PQgetvalue(result, 0, 0)

    assert ask(b"SELECT $1", b"sad") == b"sad"
    cluster.branch("b", "ALTER TYPE mood ADD VALUE 'ok'")
    cluster.merge("b")
    if CONTROL:
        ask(b"SELECT $1, count(*) FROM t", b"sad")
    expect([ask(b"SELECT $1", b"ok") for _ in range(3)], [b"ok"] * 3, "the new label")


run(main)
