"""Promise: results stream at any size. A node stays within its memory, and overload gives back-pressure or an error of class 53.

Trigger: 30 clients at once run `COPY events TO STDOUT` on a table of 40 MB with rows of 200 bytes, and each takes two seconds
before it goes on reading. There are 16 shards, a gateway of 512MB, and no fault.
Right: each gets its rows or an error of class 53, and the gateway stays up. The control runs three clients at a time.

Status: fixed
"""

import threading
import time

import psycopg2

from lib import Bug, CONTROL, Cluster, expect, run


class Reader:
    lines = 0

    def write(self, line):
        self.lines += 1
        if self.lines == 1:
            time.sleep(2)


def main():
    cluster = Cluster(shards=16, memory="2GB")
    cluster.sql(
        "production",
        "CREATE TABLE events (id int PRIMARY KEY, body text)",
        "INSERT INTO events SELECT g, repeat('x', 200) FROM generate_series(1, 200000) g",
    )
    turn, outcomes = threading.Semaphore(3 if CONTROL else 30), []

    def export(db):
        with turn:
            try:
                reader = Reader()
                db.cursor().copy_expert("COPY events TO STDOUT", reader)
                outcomes.append(reader.lines)
            except psycopg2.Error as error:
                outcomes.append(error.pgcode or "lost connection")

    clients = [threading.Thread(target=export, args=(cluster.connect(),)) for _ in range(30)]
    [client.start() for client in clients]
    [client.join() for client in clients]
    time.sleep(2)
    if not cluster.pids("production-gateway-1"):
        raise Bug(f"the gateway exited, and the clients got {set(outcomes)}")
    expect([o for o in outcomes if o != 200000 and not str(o).startswith("53")], [], "other outcomes")


run(main)
