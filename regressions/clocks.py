"""A wall clock that a script sets for some of its own nodes. Needs gcc."""
import struct
import subprocess

SHIM = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>
int clock_gettime(clockid_t clock, struct timespec *time) {
  static int (*real)(clockid_t, struct timespec *);
  static volatile long *ahead;
  if (!ahead) ahead = mmap(0, 8, PROT_READ, MAP_SHARED, open(getenv("AHEAD"), O_RDONLY), 0);
  if (!real) real = dlsym(RTLD_NEXT, "clock_gettime");
  int result = real(clock, time);
  if (clock == CLOCK_REALTIME) time->tv_sec += *ahead;
  return result;
}
"""


class Clock:
    """Restarts the nodes with this clock, which is right at first."""

    def __init__(self, cluster, *nodes):
        library, self._file = f"{cluster.dir}/clock.so", open(f"{cluster.dir}/ahead", "wb", buffering=0)
        self.set_ahead(0)
        subprocess.run(["gcc", "-shared", "-fPIC", "-xc", "-", "-o", library], input=SHIM, text=True, check=True)
        for node in nodes:
            cluster.kill(node)
            cluster.start(node, env={"LD_PRELOAD": library, "AHEAD": self._file.name})
            cluster.all_up()

    def set_ahead(self, seconds):
        self._file.seek(0)
        self._file.write(struct.pack("q", seconds))
