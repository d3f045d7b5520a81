"""Promise: a statement of 100 KB is far within the limits. limits.md: large messages share a fifth of the heap.

Trigger: two clients begin to send a parameter of 7 MB and then fall silent with their sockets open, as when their machine is cut off.
They have sent 1 KB each. The gateway has 512MB.
Right: within a minute, another client's INSERT of 100 KB goes through. In the control, the two close their sockets.

Status: fixed
"""

import os
import socket
import struct
import time

import psycopg2

from lib import Bug, CONTROL, Cluster, rows, run


def main():
    cluster = Cluster(shards=1)
    db = cluster.connect()
    rows(db, "CREATE TABLE t (id int PRIMARY KEY, body text)")
    silent = [cluster.connect() for _ in range(2)]
    for client in silent:
        rows(client, "SET statement_timeout = '1s'", "SET idle_in_transaction_session_timeout = '1s'")
        with socket.socket(fileno=os.dup(client.fileno())) as wire:
            wire.sendall(b"B" + struct.pack("!i", 7_000_000) + b"\0" * 1000)
            if CONTROL:
                wire.shutdown(socket.SHUT_RDWR)
    time.sleep(1)
    end, codes = time.time() + 60, []
    while time.time() < end:
        try:
            return rows(db, f"INSERT INTO t VALUES (1, '{'x' * 100_000}')")
        except psycopg2.Error as error:
            codes.append(error.pgcode)
    raise Bug(f"for a minute every INSERT of 100 KB failed: {codes}")


run(main)
