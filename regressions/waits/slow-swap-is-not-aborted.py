"""A swap that would hold production's writes for over 300 ms is aborted and retried.

Trigger: for 10 s each sync of production's logs takes 400 ms, while clients write and a built merge is told to swap. Needs gcc.
Right: the merge swaps only once the disks are quick again. With `control` they stay quick.

Status: fixed
"""

import os
import shutil
import subprocess
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from lib import Bug, CONTROL, Cluster, expect, rows, run, _open

CLIENTS = 8
SHIM = r"""
#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
int fdatasync(int fd) {
  char link[40], path[900] = {0};
  snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
  if (!access(getenv("SLOW"), F_OK) && readlink(link, path, sizeof path - 1) > 0
      && strstr(path, "/data/production-") && strstr(path, ".segment")) {
    usleep(400000);
  }
  return syscall(SYS_fdatasync, fd);
}
"""


class Disk:
    def __init__(self):
        self.dir = tempfile.mkdtemp(prefix="slow-disk-")
        _open.append(self)
        subprocess.run(
            ["gcc", "-shared", "-fPIC", "-xc", "-", "-o", f"{self.dir}/slow.so"], input=SHIM, text=True, check=True
        )
        os.environ.update(LD_PRELOAD=f"{self.dir}/slow.so", SLOW=f"{self.dir}/slow")

    def slow_down(self):
        open(f"{self.dir}/slow", "w").close()

    def recover(self):
        os.remove(f"{self.dir}/slow")

    def close(self):
        shutil.rmtree(self.dir, ignore_errors=True)


def update(connection, row, took, stop):
    while not stop.is_set():
        start = time.monotonic()
        rows(connection, f"UPDATE t SET n = n + 1 WHERE id = {row}")
        took.append(1000 * (time.monotonic() - start))
        time.sleep(0.03 * (row + 1))


def main():
    disk = Disk()
    cluster = Cluster(shards=2)
    cluster.sql(
        "production",
        "CREATE TABLE t (id int PRIMARY KEY, n int)",
        "INSERT INTO t SELECT i, 0 FROM generate_series(0, 99) i",
    )
    cluster.branch("b", "CREATE INDEX ON t (n)")
    cluster.merge("b", "--postpone-swap")
    connections = [cluster.connect() for _ in range(CLIENTS)]
    took, stop = [], threading.Event()
    with ThreadPoolExecutor(CLIENTS + 1) as pool:
        clients = [pool.submit(update, connection, row, took, stop) for row, connection in enumerate(connections)]
        try:
            if not CONTROL:
                disk.slow_down()
            time.sleep(3)
            before = len(took)
            swap = pool.submit(cluster.must, "merge", "swap", "b")
            time.sleep(7)
            early = swap.done()
            if not CONTROL:
                disk.recover()
            expect(swap.result()["state"], "merged", "the merge's state")
        finally:
            stop.set()
    for client in clients:
        client.result()
    print(f"the slowest write took {max(took[:before]):.0f} ms before the swap, and {max(took[before:]):.0f} beside it")
    if early and not CONTROL:
        raise Bug("the merge swapped while each log entry took over 300 ms")


run(main)
