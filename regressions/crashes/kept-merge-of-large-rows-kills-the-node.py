"""After a merge that can be reverted, updating one large row kills production's node with OutOfMemoryError.

Promises: a valid write never fails because of a merge (docs/clients.md); a row may have 8 MB (docs/limits.md); overload
gives an error and no node dies (docs/guarantees.md).

Trigger: a row of 7.5 MB, which can be updated. A merge with the default --keep rewrites its text with lower(), so
the stored row holds the text three times. The same UPDATE of a small column runs again, from one client.

Right: the UPDATE works and the node lives, or the merge is refused. The control merges with --keep 0.

Status: fixed
"""

import os

import psycopg2

from lib import Bug, CONTROL, Cluster, expect, run


def main():
    cluster = Cluster(memory=os.environ.get("MEMORY", "768MB"))
    cluster.sql("production", "CREATE TABLE documents (id int PRIMARY KEY, body text, views int)")
    cluster.sql("production", "INSERT INTO documents VALUES (1, '" + "ABCDE" * 1_500_000 + "', 0)")
    update = "UPDATE documents SET views = views + 1 WHERE id = 1"
    cluster.sql("production", *[update] * 10)
    cluster.branch("lower", "ALTER TABLE documents ALTER body TYPE text USING lower(body)")
    for step in (["request"], ["approve"], ["apply"] + (["--keep", "0"] if CONTROL else [])):
        if cluster.cli("merge", step[0], "lower", *step[1:], timeout=90)[0] == 3:
            return
    for attempt in range(1, 11):
        try:
            cluster.sql("production", update)
        except psycopg2.Error as error:
            with open(f"{cluster.dir}/logs/production-1.log") as log:
                last = log.readlines()[-1].strip()
            state = "runs" if cluster.pids("production-1") else "is dead"
            raise Bug(f"UPDATE {attempt} after the merge got {error.pgcode}; production-1 {state}: {last}")
    expect(cluster.sql("production", "SELECT views, length(body) FROM documents"), [(20, 7_500_000)], "the row")


run(main)
