"""On a failing disk a replica hands over, and a slow leader does so within seconds. `status` says why a node cannot work.

Trigger: the disk of a branch shard's leader hangs (its syncs never return). The other two replicas are sound.
Right: the lead moves, and the first `branch create` returns. With `control` the hung disk is a follower's.

Status: fixed
"""

import os
import shutil
import subprocess
import tempfile
import time

from lib import Bug, CONTROL, Cluster, expect, run, until, _open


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
    cluster.sql("production", "CREATE TABLE t (id int PRIMARY KEY, n int)", "INSERT INTO t VALUES (1, 0)")
    time.sleep(12)  # the lead has settled on its preferred node
    leader = cluster.leader("branch")
    hung = next(n for n in ("branch-3", "branch-2") if n != leader) if CONTROL else leader
    disks.hang(hung)
    cluster.must("branch", "create", "dev", "--no-wait")
    try:
        until(lambda: cluster.must("branch", "status", "dev")["state"] == "live", 60, "seeding")
    except TimeoutError:
        raise Bug(
            f"after 60 s a branch of one row is still seeding, with problem {cluster.must('branch', 'status', 'dev').get('problem')}; the disk of "
            f"{hung} hangs, {cluster.leader('branch')} leads, and the nodes that are not up are {[n['id'] for n in cluster.nodes() if not n['up']]}"
        )
    expect(cluster.sql("dev", "SELECT * FROM t"), [(1, 0)], "the branch's rows")


run(main)
