"""A long write starts again at each swap of its table, so it ends only once the swaps leave it enough time.

Trigger: the table's default is changed again and again during a DELETE. The control changes another table's.
Right: the DELETE ends while that goes on, within ten times what it takes alone.

Status: open, unchecked
"""
import time
from concurrent.futures import ThreadPoolExecutor

from lib import CONTROL, Cluster, expect, rows, run

FILL = "INSERT INTO big SELECT generate_series(1, 200000)"


def main():
    cluster = Cluster()
    writer, changer = cluster.connect(), cluster.connect()
    rows(writer, *(f"CREATE TABLE {name} (id int PRIMARY KEY, v int)" for name in ("big", "other")), FILL)
    start = time.time()
    rows(writer, "DELETE FROM big")
    alone = time.time() - start
    rows(writer, FILL)
    rows(changer, "SET anabranch.loading = on")
    deleting, end, swaps = ThreadPoolExecutor().submit(rows, writer, "DELETE FROM big"), time.time() + 10 * alone, 0
    while not deleting.done() and time.time() < end:
        swaps += 1
        rows(changer, f"ALTER TABLE {'other' if CONTROL else 'big'} ALTER v SET DEFAULT {swaps}")
    expect(deleting.done(), True, f"whether a DELETE of {alone:.1f} s had ended beside {swaps} swaps")


run(main)
