"""Promise: cancel and statement_timeout work. No write waits for a read.

Trigger: on a gateway with two processors, two clients each run one SELECT of a very slow expression (btrim with a long set of
characters), under statement_timeout = 1s. They read no table, and there is no fault.
Right: five seconds later, a third client's INSERT goes through within 30 s. The control's texts are short.

Status: fixed
"""

import os
import threading
import time

import psycopg2

from lib import Bug, CONTROL, Cluster, rows, run


def main():
    cluster = Cluster(shards=1)
    cluster.kill("production-gateway-1")
    every = os.sched_getaffinity(0)
    os.sched_setaffinity(0, sorted(every)[-2:])
    cluster.start("production-gateway-1")
    os.sched_setaffinity(0, every)
    cluster.sql("production", "CREATE TABLE orders (id int PRIMARY KEY)")
    clients, outcome = [cluster.connect() for _ in range(3)], {}

    def attempt(i, *statements):
        try:
            rows(clients[i], *statements)
            outcome[i] = "done"
        except psycopg2.Error as error:
            outcome[i] = error.pgcode

    size = 100 if CONTROL else 8_000_000
    for i in range(2):
        threading.Thread(
            target=attempt,
            daemon=True,
            args=(i, "SET statement_timeout = '1s'", f"SELECT btrim(repeat('a', {size}), repeat('b', {size}) || 'a')"),
        ).start()
    time.sleep(5)
    writer = threading.Thread(target=attempt, daemon=True, args=(2, "INSERT INTO orders VALUES (1)"))
    writer.start()
    writer.join(30)
    if outcome.get(2) != "done":
        state = next(node for node in cluster.nodes() if node["id"] == "production-gateway-1")
        raise Bug(
            f"after 35 s the two SELECTs and the INSERT have given {[outcome.get(i) for i in range(3)]}; status says up = {state['up']}"
        )


run(main)
