"""Prints a line of JSON each second on what this machine did, until the file STOP exists: sample.py STOP

"cpu" has the seconds of all cores by state, and "threads" the seconds that Java's threads ran, by process and job.
"""

import json
import os
import re
import sys
import time
from collections import Counter
from contextlib import suppress
from functools import cache
from pathlib import Path

LONGEST_RUN_SECONDS = 6 * 3600
STATES = ["busy", "busy", "busy", "idle", "disk", "busy", "busy", "host"]
JOBS = {
    "compiler": r"C\d Compiler",
    "collector": r"Z[A-Z]|GC |G1 |VM Thread|RuntimeWorker",
    "rocksdb": r"rocksdb",
    "loop": r"shard-",
    "log": r"raft-disk",
    "network": r"net-|MasterPoller",
    "sessions": r"ForkJoin|carrier",
}


@cache
def job_of(process, thread):
    words = (process / "cmdline").read_text().split("\0")
    if "bench" in words:
        return "load generator"
    if "--id" not in words:
        return "worker" if any("WorkerMain" in word for word in words) else "commands"
    name = (thread / "comm").read_text()
    return next((job for job, pattern in JOBS.items() if re.match(pattern, name)), "rest")


def thread_seconds():
    """A process or a thread may end while it is read."""
    found = Counter()
    for process in Path("/proc").glob("[0-9]*"):
        with suppress(OSError):
            for thread in (process / "task").iterdir() if (process / "comm").read_text() == "java\n" else []:
                with suppress(OSError):
                    found[job_of(process, thread), thread] = int((thread / "schedstat").read_text().split()[0]) / 1e9
    return found


def state_seconds():
    found = Counter()
    for state, ticks in zip(STATES, Path("/proc/stat").read_text().split()[1:]):
        found[state] += int(ticks) / os.sysconf("SC_CLK_TCK")
    return found


def traffic():
    """A tunnel shows the same bytes on two devices, so only the busiest counts."""
    devices = [line.replace(":", " ").split() for line in Path("/proc/net/dev").read_text().splitlines()[2:]]
    busiest = max(devices, key=lambda words: (words[0] != "lo", int(words[1]) + int(words[9])))
    return Counter({"in": int(busiest[1]), "out": int(busiest[9]), "packets": int(busiest[2]) + int(busiest[10])})


def main(stop):
    start, before = time.time(), (state_seconds(), traffic(), thread_seconds())
    for _ in range(LONGEST_RUN_SECONDS):
        if os.path.exists(stop):
            return
        time.sleep(1 - time.time() % 1)
        end, now = time.time(), (state_seconds(), traffic(), thread_seconds())
        states, net, threads = (new - old for new, old in zip(now, before))
        jobs = Counter()
        for (job, _), ran in threads.items():
            jobs[job] += ran
        parts = {"cpu": states, "threads": jobs, "net": net}
        line = {name: {key: round(value, 3) for key, value in part.items()} for name, part in parts.items()}
        print(json.dumps({"start": round(start, 2), "end": round(end, 2), **line}, separators=(",", ":")), flush=True)
        start, before = end, now


if __name__ == "__main__":
    main(*sys.argv[1:])
