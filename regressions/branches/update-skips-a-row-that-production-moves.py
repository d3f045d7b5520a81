"""UPDATE, DELETE and FOR UPDATE find their rows at one instant. A row that production gives another key is another row.

Trigger: a branch has a key of its own, (account, code). While an UPDATE of all its rows waits for a lock, production
changes the code of another row, which is no key there. No fault.
Right: the UPDATE changes the two rows that keep their keys. With `control` production changes another column.

Status: fixed
"""

import time
from concurrent.futures import ThreadPoolExecutor

from lib import CONTROL, Cluster, expect, rows, run


def main():
    cluster = Cluster(shards=1)
    cluster.sql(
        "production",
        "CREATE TABLE t (account int, id int, code int NOT NULL, memo int, paid int, PRIMARY KEY (account, id))",
        "INSERT INTO t VALUES (1, 1, 10, 0, 0), (1, 2, 20, 0, 0), (1, 3, 30, 0, 0)",
    )
    cluster.branch("b", "ALTER TABLE t DROP CONSTRAINT t_pkey, ADD PRIMARY KEY (account, code)")
    holder, writer = cluster.connect("b"), cluster.connect("b")
    rows(holder, "BEGIN", "SELECT id FROM t WHERE id = 1 FOR UPDATE")
    update = ThreadPoolExecutor().submit(rows, writer, "UPDATE t SET paid = 1 RETURNING id")
    time.sleep(2)
    cluster.sql("production", f"UPDATE t SET {'memo' if CONTROL else 'code'} = 25 WHERE id = 2")
    cluster.must("branch", "wait", "b")
    rows(holder, "COMMIT")
    got = sorted(update.result(60)), cluster.sql("b", "SELECT id, paid FROM t ORDER BY id")
    taken = [1, 2, 3] if CONTROL else [1, 3]
    right = [(n,) for n in taken], [(n, int(n in taken)) for n in (1, 2, 3)]
    expect(got, right, "the UPDATE's answer, and the rows after it")


run(main)
