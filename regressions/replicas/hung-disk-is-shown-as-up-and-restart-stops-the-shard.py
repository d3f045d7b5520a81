"""`up` is true and /health is 200 only for a node that has caught up. `restart` takes a node only while the rest are up,
and holds no write for long and fails none.

Trigger: the disk of a production follower has hung for 30 s (its syncs never return), under about 20 writes a second.
Then the operator restarts the other follower with `anabranch restart`.
Right: `status` shows the hung node as not up, and so `restart` waits and touches nothing. With `control` no disk hangs.

Status: fixed
"""

import os
import shutil
import subprocess
import tempfile
import threading
import time

import psycopg2

from lib import Bug, CONTROL, Cluster, rows, run, _open


SHIM = r"""
#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
/* A sync of a file under .../data/NODE/ does not return while $HUNG_DISKS/NODE exists. */
static void hang(int fd) {
  char link[40], path[900] = {0}, flag[1200], *node;
  snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
  if (readlink(link, path, sizeof path - 1) < 0 || !(node = strstr(path, "/data/"))) return;
  snprintf(flag, sizeof flag, "%s/%.*s", getenv("HUNG_DISKS"), (int) strcspn(node + 6, "/"), node + 6);
  while (!access(flag, F_OK)) usleep(20000);
}
int fsync(int fd) { hang(fd); return syscall(SYS_fsync, fd); }
int fdatasync(int fd) { hang(fd); return syscall(SYS_fdatasync, fd); }
"""


class Disks:
    """Lets the syncs of one node of the clusters started after this hang, as on a dead volume. Needs gcc."""

    def __init__(self):
        self.dir = tempfile.mkdtemp(prefix="hung-disks-")
        _open.append(self)
        subprocess.run(
            ["gcc", "-shared", "-fPIC", "-xc", "-", "-o", f"{self.dir}/hang.so"], input=SHIM, text=True, check=True
        )
        os.environ.update(LD_PRELOAD=f"{self.dir}/hang.so", HUNG_DISKS=self.dir)

    def hang(self, node):
        open(f"{self.dir}/{node}", "w").close()

    def close(self):
        shutil.rmtree(self.dir, ignore_errors=True)


def main():
    disks = Disks()
    cluster = Cluster(shards=1, replicas=3, memory="512MB")
    client, waits, errors = cluster.connect(), [], []
    rows(client, "CREATE TABLE t (id int PRIMARY KEY, n int)", "INSERT INTO t VALUES (1, 0)")
    time.sleep(12)  # the lead has settled on its preferred node
    leader = cluster.leader()
    hung, other = (n for n in ("production-1", "production-2", "production-3") if n != leader)

    def write():
        while True:
            began = time.time()
            try:
                rows(client, "UPDATE t SET n = n + 1 WHERE id = 1")
            except psycopg2.Error as error:
                errors.append(error.pgcode)
            waits.append(time.time() - began)
            time.sleep(0.05)

    threading.Thread(target=write, daemon=True).start()
    if not CONTROL:
        disks.hang(hung)
    time.sleep(30)
    up = next(n["up"] for n in cluster.nodes() if n["id"] == hung)
    before = len(waits)
    code, _ = cluster.cli("restart", other, "--patience", "40s")
    time.sleep(3)
    slowest = max(waits[before:])
    print(
        f"{before} writes so far; {hung} up: {up}; restart of {other} exited {code}; slowest write {slowest:.2f} s; errors {errors}"
    )
    if up and not CONTROL or slowest > 2 or errors:
        raise Bug(
            f"{hung} had synced nothing for 30 s and {before} writes, and was shown with up = {up}; `restart {other}` held a write for {slowest:.1f} s, errors {errors}"
        )


run(main)
