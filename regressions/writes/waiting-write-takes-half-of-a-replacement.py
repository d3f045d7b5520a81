"""A DELETE or UPDATE that waited for a deleted row goes on to change the new row that has the same key.

Promise: a write finds its rows at one instant, as in PostgreSQL, and never sees part of a transaction.
Trigger: one transaction replaces an invoice's lines: it deletes lines 1-2 and inserts lines 1-4. A DELETE (or UPDATE)
of the invoice's lines starts meanwhile and waits for it.
Right: the waiter changes none of the new lines, as in PostgreSQL, or all four. Never some of them.
Control: the new lines have the numbers 11-14. With the argument `postgres` it runs on PostgreSQL.

Status: fixed
"""

import sys
import threading
import time

from lib import Bug, CONTROL, Cluster, Postgres, rows, run


def main():
    server = Postgres() if "postgres" in sys.argv else Cluster(shards=2)
    first, second = server.connect(), server.connect()
    rows(first, "CREATE TABLE lines (invoice int, line int, paid bool, PRIMARY KEY (invoice, line))")
    start, wrong = 11 if CONTROL else 1, []
    for invoice, waiter in enumerate(["DELETE FROM lines", "UPDATE lines SET paid = true"]):
        rows(
            first,
            f"INSERT INTO lines VALUES ({invoice}, 1, false), ({invoice}, 2, false)",
            "BEGIN",
            f"DELETE FROM lines WHERE invoice = {invoice}",
            f"INSERT INTO lines SELECT {invoice}, g, false FROM generate_series({start}, {start + 3}) g",
        )
        thread = threading.Thread(target=rows, args=(second, f"{waiter} WHERE invoice = {invoice}"), daemon=True)
        thread.start()
        time.sleep(2)
        rows(first, "COMMIT")
        thread.join(30)
        left = rows(first, f"SELECT line FROM lines WHERE invoice = {invoice} AND NOT paid ORDER BY line")
        if len(left) not in (0, 4):
            wrong.append(f"`{waiter}` took {4 - len(left)} of one transaction's 4 new rows and left {left}")
    if wrong:
        raise Bug("; ".join(wrong))


run(main)
