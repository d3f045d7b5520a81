"""Promise: statement_timeout works. A write waits only for the locks on its own rows, and a stuck leader is replaced.

Trigger: one UPDATE of one row computes a very slow expression (btrim with a long set of characters), under statement_timeout = 1s.
There are three replicas and no fault.
Right: five seconds later, another client's writes to another table go through. The control's texts are short.

Status: fixed
"""

import threading
import time

import psycopg2

from lib import Bug, CONTROL, Cluster, rows, run


def main():
    cluster = Cluster(shards=2, replicas=3)
    slow, other = cluster.connect(), cluster.connect()
    rows(
        slow,
        "CREATE TABLE notes (id int PRIMARY KEY, body text)",
        "CREATE TABLE orders (id int PRIMARY KEY)",
        "INSERT INTO notes VALUES (1, '')",
        "SET statement_timeout = '1s'",
    )
    size, outcome = 100 if CONTROL else 15_000_000, {}

    def attempt(name, db, statement):
        start = time.time()
        try:
            rows(db, statement)
            outcome[name] = "done"
        except psycopg2.Error as error:
            outcome[name] = f"{error.pgcode} after {time.time() - start:.0f} s"

    threading.Thread(
        target=attempt,
        daemon=True,
        args=(
            "UPDATE",
            slow,
            f"UPDATE notes SET body = btrim(repeat('a', {size}), repeat('b', {size}) || 'a') WHERE id = 1",
        ),
    ).start()
    time.sleep(5)
    writer = threading.Thread(target=attempt, daemon=True, args=("INSERT", other, "INSERT INTO orders VALUES (1)"))
    writer.start()
    writer.join(45)
    if outcome.get("INSERT") != "done":
        raise Bug(
            f"an INSERT into another table: {outcome.get('INSERT', 'no answer in 45 s')}; "
            f"the UPDATE with a timeout of 1 s: {outcome.get('UPDATE', 'no answer in 50 s')}"
        )


run(main)
