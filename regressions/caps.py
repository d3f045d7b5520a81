"""A processor cap that a node cannot see. It stands for a host on which idle time is not free."""

import contextlib
import os
import signal
import time
from pathlib import Path


def cap(node, cores):
    """For ever, stops a process and its children whenever they have together used more than so many cores."""
    used, credit, before, pids, listed = {}, 0, time.monotonic(), [], 0
    while True:
        time.sleep(0.005)
        try:
            if before - listed > 0.5:
                lists = Path(f"/proc/{node}/task").glob("*/children")
                pids, listed = [node, *(int(pid) for file in lists for pid in file.read_text().split())], before
            now, clocks = time.monotonic(), {pid: time.clock_gettime((~pid << 3) | 2) for pid in pids}
        except OSError:  # A thread or the worker has ended.
            listed = 0
            continue
        spent = sum(clock - used.get(pid, clock) for pid, clock in clocks.items())
        credit, used, before = min(credit + cores * (now - before) - spent, 0.02), clocks, now
        if credit < 0:
            _send(pids, signal.SIGSTOP)
            time.sleep(-credit / cores)
            _send(pids, signal.SIGCONT)


def _send(pids, number):
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, number)
