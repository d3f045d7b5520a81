"""A read error on one of three replicas ends an approved merge as refused.

Promise: a replica with a failing disk hands over, and a fault of a minority costs only time.
Trigger: reads of the production leader's files fail with EIO while `merge apply` runs. The other two replicas are sound. Needs gcc.
Right: the merge is applied. With `control` no read fails.

Status: fixed
"""

import os
import shutil
import signal
import subprocess
import tempfile

from lib import Bug, CONTROL, Cluster, expect, run, until, _open

SHIM = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pread(int fd, void *to, size_t size, off_t at) {
  char link[40], path[900] = {0};
  snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
  if (!access(getenv("FAILING"), F_OK) && readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/data/production-1/")) {
    errno = EIO;
    return -1;
  }
  return syscall(SYS_pread64, fd, to, size, at);
}
ssize_t pread64(int fd, void *to, size_t size, off_t at) { return pread(fd, to, size, at); }
"""


class Disk:
    def __init__(self):
        self.dir = tempfile.mkdtemp(prefix="failing-disk-")
        _open.append(self)
        subprocess.run(
            ["gcc", "-shared", "-fPIC", "-xc", "-", "-o", f"{self.dir}/fail.so"], input=SHIM, text=True, check=True
        )
        os.environ.update(LD_PRELOAD=f"{self.dir}/fail.so", FAILING=f"{self.dir}/failing")

    def fail(self):
        open(f"{self.dir}/failing", "w").close()

    def close(self):
        shutil.rmtree(self.dir, ignore_errors=True)


def main():
    disk = Disk()
    cluster = Cluster(shards=1, replicas=3, memory="512MB")
    cluster.sql(
        "production",
        "CREATE TABLE t (id int PRIMARY KEY, n int)",
        "INSERT INTO t SELECT g, g FROM generate_series(1, 30000) g",
    )
    cluster.branch("cents", "ALTER TABLE t ALTER n TYPE bigint USING n * 100")
    cluster.must("merge", "request", "cents")
    cluster.must("merge", "approve", "cents")
    cluster.kill("production-1", signal.SIGTERM)
    cluster.start("production-1")  # Nothing is cached now.
    until(lambda: cluster.leader() == "production-1", 120, "the preferred replica does not lead")
    if not CONTROL:
        disk.fail()
    code, merge = cluster.cli("merge", "apply", "cents", timeout=90)
    if code:
        raise Bug(f"merge apply exited {code}: {merge.get('state')}, {merge.get('problem')}")
    expect(cluster.sql("production", "SELECT n FROM t WHERE id = 7"), [(700,)], "the row")


run(main)
