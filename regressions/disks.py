"""Disks that hang, fail or are slow, for the clusters that a script starts after it has made one. Needs gcc."""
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

# Each node and its worker share one queue that moves 125 MB/s. A read of a table or a sync then takes 0.3 ms more.
SLOW = r"""
#include <fcntl.h>
#include <sys/mman.h>
#include <time.h>
static long *busy_until(const char *node) {
  static long *shared;
  if (!shared) {
    char flag[1200];
    snprintf(flag, sizeof flag, "%s/%.*s", getenv("BAD_DISKS"), (int) strcspn(node, "/"), node);
    int fd = open(flag, O_RDWR);
    if (fd < 0 || ftruncate(fd, sizeof *shared)) abort();
    shared = mmap(0, sizeof *shared, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
    close(fd);
  }
  return shared;
}
static long pay(int fd, const char *ending, long result, long latency) {
  char link[40], path[900] = {0};
  if (result < 0 || !bad(fd)) return result;
  snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
  if (readlink(link, path, sizeof path - 1) < 0 || !strstr(path, ending)) return result;
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  long now = time.tv_sec * 1000000000 + time.tv_nsec, *until = busy_until(strstr(path, "/data/") + 6), before = *until, done;
  do done = (before > now ? before : now) + 8 * result;
  while (!__atomic_compare_exchange_n(until, &before, done, 0, __ATOMIC_RELAXED, __ATOMIC_RELAXED));
  if (latency || done - now > 200000) usleep((done + latency - now) / 1000);
  return result;
}
ssize_t pread(int fd, void *to, size_t size, off_t at) { return pay(fd, ".sst", syscall(SYS_pread64, fd, to, size, at), 300000); }
ssize_t pread64(int fd, void *to, size_t size, off_t at) { return pread(fd, to, size, at); }
ssize_t write(int fd, const void *from, size_t size) { return size < 4096 ? syscall(SYS_write, fd, from, size) : pay(fd, ".sst", syscall(SYS_write, fd, from, size), 0); }
ssize_t pwrite(int fd, const void *from, size_t size, off_t at) { return pay(fd, "", syscall(SYS_pwrite64, fd, from, size, at), 0); }
ssize_t pwrite64(int fd, const void *from, size_t size, off_t at) { return pwrite(fd, from, size, at); }
int fdatasync(int fd) { return pay(fd, "", syscall(SYS_fdatasync, fd), 300000); }
"""


# A disk that serves 16 reads at once, each in 1 ms, on a machine with no page cache for tables. Each read does go to the
# real disk, within that time. While $BAD_DISKS/NODE.slow exists, it does 60 reads or syncs a second, one at a time.
COLD = r"""
#include <fcntl.h>
#include <pthread.h>
#include <semaphore.h>
#include <sys/prctl.h>
#include <time.h>
static sem_t lanes;
static pthread_mutex_t queue = PTHREAD_MUTEX_INITIALIZER;
static long busy_until;
__attribute__((constructor)) static void begin(void) { sem_init(&lanes, 0, 16); }
static long now(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec * 1000000000 + time.tv_nsec;
}
static void sleep_until(long nanos) {
  struct timespec time = {nanos / 1000000000, nanos % 1000000000};
  while (clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &time, 0) == EINTR);
}
/* Waits for its turn if the disk is slow. Returns whether the file is on a modelled disk, and has the ending. */
static int queued(int fd, const char *ending) {
  char link[40], path[900] = {0}, flag[1200], *node;
  snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
  if (readlink(link, path, sizeof path - 1) < 0 || !strstr(path, ending) || !bad(fd)) return 0;
  node = strstr(path, "/data/") + 6;
  snprintf(flag, sizeof flag, "%s/%.*s.slow", getenv("BAD_DISKS"), (int) strcspn(node, "/"), node);
  if (!access(flag, F_OK)) {
    pthread_mutex_lock(&queue);
    long done = busy_until = (busy_until > now() ? busy_until : now()) + 1000000000 / 60;
    pthread_mutex_unlock(&queue);
    sleep_until(done);
  }
  return 1;
}
ssize_t pread(int fd, void *to, size_t size, off_t at) {
  if (!queued(fd, ".sst")) return syscall(SYS_pread64, fd, to, size, at);
  while (sem_wait(&lanes));
  long done = now() + 1000000 - prctl(PR_GET_TIMERSLACK);
  ssize_t result = syscall(SYS_pread64, fd, to, size, at);
  int error = errno;
  posix_fadvise(fd, at & ~4095L, (size + 8191) & ~4095L, POSIX_FADV_DONTNEED);
  sleep_until(done);
  sem_post(&lanes);
  errno = error;
  return result;
}
ssize_t pread64(int fd, void *to, size_t size, off_t at) { return pread(fd, to, size, at); }
int fdatasync(int fd) {
  queued(fd, "");
  return syscall(SYS_fdatasync, fd);
}
"""


class Disks:
    """Gives a node's disk the fault, which is HUNG_SYNCS, FAILED_READS, SLOW or COLD, from `spoil` until `mend`."""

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
