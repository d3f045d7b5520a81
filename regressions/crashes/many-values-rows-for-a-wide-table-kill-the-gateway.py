"""Promise: a statement works up to the stated limits, gets an error of class 53 or 54 past them, and kills no node.

Trigger: one INSERT of 0.9 MB that gives only the key, for 100,000 rows of a table of 800 columns (with 300 it showed in one of two runs).
Right: an answer or an error. Here the gateway runs out of heap. The control has a tenth of the rows.

Status: fixed
"""

import psycopg2
from lib import CONTROL, Bug, Cluster, rows, run


def main():
    db = Cluster().connect()
    rows(db, "CREATE TABLE wide (id int PRIMARY KEY, %s)" % ", ".join(f"c{i} int" for i in range(800)))
    statement = "INSERT INTO wide (id) VALUES " + ",".join(f"({i})" for i in range(10_000 if CONTROL else 100_000))
    try:
        rows(db, statement)
    except psycopg2.Error as error:
        if error.pgcode is None:
            raise Bug(f"the gateway died: {error}".splitlines()[0]) from None
        if error.pgcode[:2] not in ("53", "54"):
            raise


run(main)
