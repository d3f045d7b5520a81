"""Disks that hang or fail, for the clusters that a script starts after it has made one. Needs gcc."""
import os
import shutil
import subprocess
import tempfile

from lib import _open

SHIM = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
/* Whether the file lies under .../data/NODE/, and $BAD_DISKS/NODE exists. */
static int bad(int fd) {
  char link[40], path[900] = {0}, flag[1200], *node;
  snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
  if (readlink(link, path, sizeof path - 1) < 0 || !(node = strstr(path, "/data/"))) return 0;
  snprintf(flag, sizeof flag, "%s/%.*s", getenv("BAD_DISKS"), (int) strcspn(node + 6, "/"), node + 6);
  return !access(flag, F_OK);
}
"""

HUNG_SYNCS = r"""
static void hang(int fd) { while (bad(fd)) usleep(20000); }
int fsync(int fd) { hang(fd); return syscall(SYS_fsync, fd); }
int fdatasync(int fd) { hang(fd); return syscall(SYS_fdatasync, fd); }
"""

FAILED_READS = r"""
ssize_t pread(int fd, void *to, size_t size, off_t at) {
  if (bad(fd)) {
    errno = EIO;
    return -1;
  }
  return syscall(SYS_pread64, fd, to, size, at);
}
ssize_t pread64(int fd, void *to, size_t size, off_t at) { return pread(fd, to, size, at); }
"""


class Disks:
    """Gives a node's disk the fault, which is HUNG_SYNCS or FAILED_READS, from `spoil` until `mend`."""

    def __init__(self, fault):
        self._dir = tempfile.mkdtemp(prefix="bad-disks-")
        _open.append(self)
        library = f"{self._dir}/shim.so"
        subprocess.run(
            ["gcc", "-shared", "-fPIC", "-xc", "-", "-o", library], input=SHIM + fault, text=True, check=True
        )
        os.environ.update(LD_PRELOAD=library, BAD_DISKS=self._dir)

    def spoil(self, node):
        open(f"{self._dir}/{node}", "w").close()

    def mend(self, node):
        os.remove(f"{self._dir}/{node}")

    def close(self):
        shutil.rmtree(self._dir, ignore_errors=True)
