"""Decides when each job runs, and on which cores."""

import os
import re
import threading
import time
from collections import deque
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import replace
from itertools import chain

from . import jobs as found
from .report import known_seconds

CORES = sorted(os.sched_getaffinity(0))
PORTS_OF_A_JOB = 200
JOBS_THAT_REPAY_AN_ARCHIVE = 6
# These assert how long something takes, or memory that piles up when it is late.
JUDGES_TIME = "^regressions/waits/|costly|timeout|short-pause|node-outgrows|^system/GatewayLimits"
CORES_OF_A_TIMED_JOB = 4
# These have enough seeds to fill any machine. Virtual time cannot be late, so they take what the others leave.
WIDE = "^simulation/(?!cluster/)|/(Cluster|CommitOrder|History|Key|LostSeed|Move|Outage|Revert|SnapshotWrites)Sim"
SPARE_TIME = ["nice", "-n", "19"]


def take(waiting, end=deque.popleft):
    with suppress(IndexError):
        while True:
            yield end(waiting)


class Schedule:
    def __init__(self, jobs, places, first_port):
        known = known_seconds()
        self.static, self.wide, self.timed, self.heavy, self.light = (deque() for _ in range(5))
        # A job that was never timed counts as one of middling length.
        for job in sorted(jobs, key=lambda job: -known.get(job.name, 100)):
            if job.stage == "static":
                self.static.append(job)
            elif re.search(WIDE, job.name):
                self.wide.append(replace(job, command=SPARE_TIME + job.command))
            elif re.search(JUDGES_TIME, job.name):
                self.timed.append(job)
            else:
                (self.heavy if job.heavy else self.light).append(job)
        self.needs_archive = sum(job.brief_nodes for job in jobs) >= JOBS_THAT_REPAY_AN_ARCHIVE
        self.archived = threading.Event()
        self.places, self.first_port = places, first_port
        # Up to a quarter of the cores, for as long as timed jobs are left.
        lanes = min(len(self.timed), len(CORES) // 4 // CORES_OF_A_TIMED_JOB, 2)
        self.own_cores = [CORES[lane * CORES_OF_A_TIMED_JOB :][:CORES_OF_A_TIMED_JOB] for lane in range(lanes)]
        self.reserved = {core for cores in self.own_cores for core in cores}

    def run(self):
        # Short simulations are the least even, so they must not be left for the end.
        workers = [(self.run_archive,), (self.run_static,), (self.run_wide, deque.popleft), (self.run_wide, deque.pop)]
        workers += [(self.run_timed, self.places + lane, cores) for lane, cores in enumerate(self.own_cores)]
        workers += [(self.run_common, place) for place in range(self.places)]
        with ThreadPoolExecutor(len(workers)) as pool:
            results = [result for done in [pool.submit(*worker) for worker in workers] for result in done.result()]
        # A machine with no cores to set aside runs them last, one at a time.
        return results + [job.run(self.first_port) for job in self.timed]

    def run_archive(self):
        try:
            return [found.node_archive().run(self.first_port, self.free_cores())] if self.needs_archive else []
        finally:
            self.archived.set()

    def run_static(self):
        return [job.run(cores=self.free_cores()) for job in take(self.static)]

    def run_wide(self, end):
        # Their seeds are counted by the cores that they see.
        return [job.run() for job in take(self.wide, end)]

    def run_timed(self, place, cores):
        results = [self.run_in(place, job, cores) for job in take(self.timed)]
        self.reserved.difference_update(cores)
        return results + self.run_common(place)

    def run_common(self, place):
        """Nodes build and copy only with time to spare, so heavy jobs that all ran at once would all be slow."""
        queues = [self.heavy, self.light] if place % 3 == 1 else [self.light, self.heavy]
        results = []
        for job in chain(*map(take, queues)):
            if not results:
                # Clusters that all start at once would starve each other.
                time.sleep(place)
            results.append(self.run_in(place, job))
        return results

    def run_in(self, place, job, cores=None):
        # The archive's cluster has the ports of the first place.
        if job.brief_nodes or place == 0:
            self.archived.wait()
        return job.run(self.first_port + place * PORTS_OF_A_JOB, cores or self.free_cores())

    def free_cores(self):
        return [core for core in CORES if core not in self.reserved]
