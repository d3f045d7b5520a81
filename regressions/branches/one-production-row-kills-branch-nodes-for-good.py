"""Promise: a branch edit must not stall the stream. A misfit never stalls the feed. No node dies. A row may take 8 MB.

Trigger: a branch runs `ALTER body TYPE jsonb USING body::jsonb`. Then production inserts one row, whose body is a JSON array
of 950,000 small objects (7.6 MB). Nodes have 768MB, and there is no fault. With the argument `indexes` the branch instead
has 60 indexes that include the text, and production updates another column of that row.
Right: the branch shows the row or lists it as a misfit, and another branch goes on answering. The control's text is a tenth as long.

Status: fixed
"""

import subprocess
import sys

import psycopg2

from lib import Bug, CONTROL, Cluster, run, until


def main():
    cluster = Cluster(shards=1)
    cluster.sql("production", "CREATE TABLE t (id int PRIMARY KEY, n int, body text)")
    cluster.branch("other", "INSERT INTO t VALUES (100, 0, 'own row')")
    cluster.branch(
        "edit",
        *(
            [f"CREATE INDEX ON t (body, (n + {i}))" for i in range(60)]
            if "indexes" in sys.argv
            else ["ALTER TABLE t ALTER body TYPE jsonb USING body::jsonb"]
        ),
    )
    cluster.sql(
        "production",
        f"""INSERT INTO t VALUES (1, 1, '[' || repeat('{{"a":1}},', {95_000 if CONTROL else 950_000}) || '{{}}]')""",
        "UPDATE t SET n = 2",
    )

    def answers():
        """Waits until the other branch shows the update, or the node is gone."""
        if not cluster.pids("branch-1"):
            return "dead"
        try:
            return (
                cluster.sql("other", "SET statement_timeout = '2s'", "SELECT n FROM t ORDER BY id") == [(2,), (0,)]
                and "fed"
            )
        except psycopg2.Error:
            return None

    if until(answers, 100, "the branch was neither fed nor dead") == "fed":
        return
    cluster.kill()
    try:
        cluster.cli("up", timeout=40)
    except subprocess.TimeoutExpired:
        pass
    raise Bug(
        f"branch-1 exited; after a restart of everything it is {until(answers, 60, 'no outcome after the restart')}"
    )


run(main)
