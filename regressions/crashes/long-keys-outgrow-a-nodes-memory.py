"""Promise: `memory` is the most that a node keeps resident, and does not grow with the data (docs/operating.md).

Trigger: a table gets 1,000 keys of 120 KB that differ only at their ends.
Right: its node of 512MB has never had more. The control's keys differ at their beginnings.

Status: fixed
"""

import sys
import time

from lib import CONTROL, Cluster, expect, run

KEY = "g || repeat('x', 120000)" if CONTROL else "repeat('x', 120000) || g"
KEY, COUNT = (f"md5((g / 2)::text) || {KEY}", 6000) if "pairs" in sys.argv else (KEY, 1000)


def main():
    cluster = Cluster(shards=1, memory="512MB")
    cluster.sql("production", "CREATE TABLE t (name text PRIMARY KEY)")
    for first in range(0, COUNT, 20):
        cluster.sql("production", f"INSERT INTO t SELECT {KEY} FROM generate_series({first}, {first + 19}) g")
    time.sleep(5)
    peak = cluster.peak_megabytes("production-1")
    expect(peak <= 512, True, f"a peak of {peak} MB is within 512MB")


run(main)
