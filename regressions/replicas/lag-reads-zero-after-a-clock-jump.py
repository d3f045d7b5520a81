"""After a production node's clock has jumped forward and back, a branch that stands still reports no lag.

Promise: no answer depends on a clock; `lag_ms` and the lag metric mean what is said.
Trigger: one write is made while the node's clock is three days ahead (libfaketime, in that process alone). The clock is
then right again, but later entries of the change log keep the later time, for three days.
Right: a branch that has been paused behind production for 6 s reports a lag of some seconds.
The control leaves the clock alone.

Status: fixed
"""

import glob
import os
import signal
import time

from lib import CONTROL, Cluster, expect, run


def main():
    cluster = Cluster(shards=1, memory="512MB")

    def set_clock(offset):
        with open(f"{cluster.dir}/clock.new", "w") as file:
            file.write(offset + "\n")
        os.rename(f"{cluster.dir}/clock.new", f"{cluster.dir}/clock")
        time.sleep(2.5)

    set_clock("+0")
    cluster.kill("production-1", signal.SIGTERM)
    cluster.start(
        "production-1",
        env={
            "LD_PRELOAD": glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0],
            "FAKETIME_TIMESTAMP_FILE": f"{cluster.dir}/clock",
            "FAKETIME_CACHE_DURATION": "1",
            "FAKETIME_DONT_FAKE_MONOTONIC": "1",
            "FAKETIME_FORCE_MONOTONIC_FIX": "0",
        },
    )
    cluster.all_up()
    cluster.sql("production", "CREATE TABLE invoices (id int PRIMARY KEY)")
    set_clock("+0" if CONTROL else "+3d")
    cluster.sql("production", "INSERT INTO invoices VALUES (1)")
    set_clock("+0")

    cluster.must("branch", "create", "still", "--paused")
    cluster.sql("production", "INSERT INTO invoices VALUES (2)")
    time.sleep(6)
    shard = cluster.must("branch", "status", "still")["shards"][0]
    expect(shard["lag_ms"] >= 3000, True, f"a lag of seconds in {shard}")


run(main)
