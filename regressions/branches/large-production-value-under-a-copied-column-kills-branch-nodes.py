"""A production row that a branch cannot translate is a misfit, and harms nothing else.

Trigger: the branch fills five new columns from a text column, and production then stores 7 MB in it, so that the row
grows by more than a translation may add.
Right: queries set that row aside or show it, and the branch can update its own version of another such row.
With `control` the value has 1 MB.

Status: fixed
"""
import threading
import time

import psycopg2

from lib import CONTROL, Bug, Cluster, run


def main():
    cluster, wrong = Cluster(shards=1), []
    cluster.sql(
        "production",
        "CREATE TABLE docs (id int PRIMARY KEY, views int, body text)",
        "INSERT INTO docs VALUES (1, 0, 'a'), (2, 0, 'b'), (3, 0, 'c')",
    )
    cluster.branch(
        "b",
        "ALTER TABLE docs " + ", ".join(f"ADD {name} text USING body" for name in ("de", "es", "fr", "it", "pt")),
        "UPDATE docs SET views = 1 WHERE id = 1",
    )
    for key in (1, 2):
        cluster.sql("production", f"UPDATE docs SET body = repeat('x', {1 if CONTROL else 7} << 20) WHERE id = {key}")
    cluster.must("branch", "wait", "b")
    for statement in ("SELECT id, length(de) FROM docs", "UPDATE docs SET views = 2 WHERE id = 1"):
        try:
            cluster.sql("b", statement)
        except psycopg2.Error as error:
            wrong.append(f"{statement} gave {error.pgcode}")
    if not cluster.pids("branch-1"):
        threading.Thread(target=cluster.cli, args=("start-node", "branch-1"), daemon=True).start()
        time.sleep(20)
        wrong.append("branch-1 ended, and " + ("came back" if cluster.pids("branch-1") else "again after a restart"))
    if wrong:
        raise Bug("; ".join(wrong))


run(main)
