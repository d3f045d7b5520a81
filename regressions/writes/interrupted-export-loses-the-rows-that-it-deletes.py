"""An export that deletes what it sends has committed before it sends, so an interruption loses the unsent rows.

Trigger: a lone COPY (WITH ... DELETE ... RETURNING) TO STDOUT of 30 MB. After the first row its client is killed, or its
session is ended with pg_terminate_backend.
Right: as in PostgreSQL, which is run beside it, the rows are still there. The control runs it after BEGIN.

Status: fixed
"""
import subprocess
import time

from lib import CONTROL, Cluster, Postgres, expect, rows, run

EXPORT = "COPY (WITH old AS (DELETE FROM {} RETURNING *) SELECT * FROM old) TO STDOUT"
ROWS = 30000


def lost_rows(client, url):
    lost = {}
    for way in "killed", "terminated":
        rows(client, f"CREATE TABLE {way} (id int PRIMARY KEY, note text)")
        rows(client, f"INSERT INTO {way} SELECT n, repeat('x', 1000) FROM generate_series(1, {ROWS}) n")
        words = ["psql", url, "-Xq", *(("-c", "BEGIN") if CONTROL else ()), "-c", EXPORT.format(way)]
        export = subprocess.Popen(words, stdout=subprocess.PIPE)
        assert export.stdout.readline()
        if way == "killed":
            export.kill()
        else:
            rows(client, f"SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE query LIKE 'COPY%{way}%'")
        time.sleep(3)
        received = 1 + len(export.stdout.readlines())
        lost[way] = max(0, ROWS - received - rows(client, f"SELECT count(*) FROM {way}")[0][0])
    return lost


def main():
    cluster, postgres = Cluster(), Postgres()
    right = lost_rows(postgres.connect(), postgres.url)
    expect(lost_rows(cluster.connect(), cluster.url()), right, "rows that were neither received nor kept")


run(main)
