"""A few clients send a large query and do not read its result. Every other client's statement of 100 KB then gets
53200, for as long as their sockets are open.

Status: fixed
"""
import os
import socket
import struct
import time

import psycopg2
from lib import CONTROL, Bug, Cluster, rows, run
from wire import message

QUERY = b"SELECT n, repeat('x', 1000) FROM generate_series(1, 100000) n WHERE $1::text IS NOT NULL"
VALUE = b"v" * 5_600_000


def main():
    cluster = Cluster(shards=1)
    other = cluster.connect()
    rows(other, "CREATE TABLE t (id int PRIMARY KEY, body text)")
    silent = [psycopg2.connect(cluster.url(), sslmode="disable") for _ in range(2)]
    for client in silent:
        client.autocommit = True
        rows(client, "SET statement_timeout = '5s'", "SET idle_in_transaction_session_timeout = '5s'")
        with socket.socket(fileno=os.dup(client.fileno())) as wire:
            wire.settimeout(30)
            wire.sendall(
                message(b"P", b"\0" + QUERY + b"\0\0\0")
                + message(b"B", b"\0\0" + struct.pack("!hhi", 0, 1, len(VALUE)) + VALUE + b"\0\0")
                + message(b"E", b"\0\0\0\0\0")
                + message(b"S")
            )
            time.sleep(2)
            if CONTROL:
                wire.shutdown(socket.SHUT_RDWR)
        if CONTROL:
            client.close()
    end, codes = time.time() + 45, []
    while time.time() < end:
        try:
            return rows(other, f"INSERT INTO t VALUES (1, '{'x' * 100_000}')")
        except psycopg2.Error as error:
            codes.append(error.pgcode)
    raise Bug(f"for 45 s every INSERT of 100 KB failed: {codes}")


run(main)
