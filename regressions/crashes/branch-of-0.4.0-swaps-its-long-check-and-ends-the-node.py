"""A branch whose long check 0.4.0 admitted may trade it for any DDL that repeats no more, also such as is not packed.

Right: the DDL gets 54000 or is applied, and the node runs.
The control first drops the check in a statement of its own.

Status: fixed
"""
import contextlib
import json
import threading

import psycopg2
from lib import CONTROL, HOME, Bug, Cluster, released, run, until

KEYS = [f"text_{n}" for n in range(1500)]
DEFAULT = json.dumps({key: "x" * 100 for key in KEYS})


def has(keys):
    return " AND ".join(f"texts ? '{key}'" for key in keys)


def attempt(cluster, statement):
    """Gives the SQLSTATE, or what became of the node."""
    outcome = []

    def send():
        try:
            cluster.sql("b", statement)
            outcome.append("done")
        except psycopg2.Error as error:
            outcome.append(f"{error.pgcode} {error}")

    threading.Thread(target=send, daemon=True).start()
    until(lambda: outcome or not cluster.pids("branch-1"), 90, "the end of the DDL or of the node")
    print(statement[:70], outcome, flush=True)


def main():
    cluster = Cluster(shards=1, home=released("0.4.0"))
    cluster.sql("production", "CREATE TABLE shops (id int PRIMARY KEY)", "INSERT INTO shops VALUES (1)")
    cluster.branch("b")
    attempt(cluster, f"ALTER TABLE shops ADD texts jsonb DEFAULT '{DEFAULT}' CONSTRAINT whole CHECK ({has(KEYS)})")
    cluster.kill()
    cluster.home = HOME
    cluster.must("up")
    cluster.sql("b", "ALTER TABLE shops ADD name text")
    split = ", ".join(f"ADD CHECK ({has(KEYS[n : n + 50])})" for n in range(0, len(KEYS), 50))
    if CONTROL:
        cluster.sql("b", "ALTER TABLE shops DROP CONSTRAINT whole")
        attempt(cluster, f"ALTER TABLE shops {split}")
    else:
        attempt(cluster, f"ALTER TABLE shops DROP CONSTRAINT whole, {split}")
    if not cluster.pids("branch-1"):
        cluster.cli("start-node", "branch-1")
        with contextlib.suppress(TimeoutError):
            until(lambda: not cluster.pids("branch-1"), 20, "")
        raise Bug(f"branch-1 ended, and after a start it {'runs' if cluster.pids('branch-1') else 'ended again'}")


run(main)
