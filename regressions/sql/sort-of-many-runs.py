"""Promise: a sort of any size within the limits gives every row once, in order.

Trigger: a sort spills about 75 runs, of which the first 64 are merged into one.
Right: the numbers in order. In the control it spills a few.

Status: fixed
"""

from lib import CONTROL, Cluster, expect, run

ROWS = 1_009 if CONTROL else 12_007


def main():
    found = Cluster(shards=1, memory="512MB").sql(
        "production",
        f"SELECT k, length(body) FROM (SELECT n * 389 % {ROWS} AS k, repeat('x', 100000) || n * 389 % {ROWS} AS body"
        f" FROM generate_series(1, {ROWS}) n ORDER BY 1) sorted",
    )
    wrong = [row for k, row in enumerate(found) if row != (k, 100_000 + len(str(k)))]
    expect((len(found), wrong[:3]), (ROWS, []), "the count, and the first rows out of place")


run(main)
