"""After the catalog's clock was set back for a while, a restore to a time at which it was right holds later writes.

Trigger: 100 rows are deleted. The catalog's clock is then 15 s slow for 10 s (libfaketime, in that process alone), so its new
moments get times among the old ones. The restore asks for a time before the DELETE.
Right: the 100 rows, or a refusal. The control leaves the clock alone.

Status: fixed
"""
import glob
import os
import signal
import time
from datetime import datetime, timezone
from pathlib import Path

from lib import CONTROL, PORT, Cluster, expect, run


def main():
    old = Cluster(shards=1, memory="512MB")

    def set_clock(offset):
        Path(old.dir, "clock.new").write_text(offset + "\n")
        os.rename(f"{old.dir}/clock.new", f"{old.dir}/clock")

    set_clock("+0")
    old.kill("catalog-1", signal.SIGTERM)
    old.start(
        "catalog-1",
        env={
            "LD_PRELOAD": glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0],
            "FAKETIME_TIMESTAMP_FILE": f"{old.dir}/clock",
            "FAKETIME_CACHE_DURATION": "1",
            "FAKETIME_DONT_FAKE_MONOTONIC": "1",
            "FAKETIME_FORCE_MONOTONIC_FIX": "0",
        },
    )
    old.all_up()
    location = f"{old.dir}/backup"
    old.sql("production", "CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t SELECT generate_series(1, 100)")
    old.must("backup", "start", "--to", location)
    time.sleep(15)
    deleted_at = time.time()
    old.sql("production", "DELETE FROM t")
    time.sleep(3)
    earlier = set(glob.glob(f"{location}/moments/*/*"))
    set_clock("+0" if CONTROL else "-15")
    time.sleep(10)
    set_clock("+0")
    time.sleep(5)
    old.kill()
    # An index's name ends with the time of its last moment. About half of all times in those seconds lead to a new one.
    new_times = [
        int(name.split("-")[-1]) / 1000
        for name in set(glob.glob(f"{location}/moments/*/*")) - earlier
        if name[-1].isdigit()
    ]
    wanted = min([deleted_at - 5, *new_times]) + 0.002
    new = Cluster(shards=1, memory="512MB", port=PORT + 50)
    code, answer = new.cli(
        "restore", "--from", location, "--at", datetime.fromtimestamp(wanted, timezone.utc).isoformat()
    )
    assert code == 0 or (code == 3 and not CONTROL), answer
    if code == 0:
        expect(
            new.sql("production", "SELECT count(*) FROM t"),
            [(100,)],
            f"the rows {deleted_at - wanted:.0f} s before the DELETE",
        )


run(main)
