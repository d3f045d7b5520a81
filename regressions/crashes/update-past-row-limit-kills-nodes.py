"""Promise: a stored row has at most 8 MB, and a statement past that gets 54000 and changes nothing. No node dies.

Trigger: an application appends 4 MB to one row, again and again, by UPDATE. There are three replicas and no fault.
Right: the UPDATE that would pass 8 MB gets 54000, and all nodes stay up.
The control replaces the 4 MB instead of appending them.

Status: fixed
"""

import os
import time

import psycopg2

from lib import Bug, CONTROL, Cluster, rows, run


def main():
    cluster = Cluster(shards=2, replicas=3)
    db = cluster.connect()
    rows(
        db,
        "CREATE TABLE jobs (id int PRIMARY KEY, out0 text, out1 text, out2 text, out3 text)",
        "INSERT INTO jobs SELECT g, '', '', '', '' FROM generate_series(1, 20) g",
    )
    size, error = 0, None
    for n in range(15):
        column = "out0" if CONTROL else f"out{n % 4}"
        try:
            with db.cursor() as cursor:
                cursor.execute(
                    f"UPDATE jobs SET {column} = {'' if CONTROL else column + ' ||'} %s WHERE id = 1",
                    [os.urandom(2_000_000).hex()],
                )
            size = 4 if CONTROL else size + 4
        except psycopg2.Error as failure:
            error = failure.pgcode
            break
    time.sleep(2)
    dead = [node for node in ("production-1", "production-2", "production-3") if not cluster.pids(node)]
    if dead or size > 8 or error not in (None, "54000"):
        raise Bug(f"the row grew to {size} MB, the next UPDATE gave {error}, and these nodes are dead: {dead}")


run(main)
