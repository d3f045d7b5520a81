"""After production's clock has been ahead for one write, a branch of the past can lack long stretches of writes.

A time at which writes had gone on for over 10 s without a moment must be refused. With every clock right again,
it is given the last moment before the catalog went down. Only one node's wall clock is changed. Needs gcc.

Status: fixed
"""
import datetime
import struct
import subprocess
import time

from lib import CONTROL, Bug, Cluster, run

CLOCK = r"""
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


def main():
    cluster = Cluster()
    library, ahead = f"{cluster.dir}/clock.so", open(f"{cluster.dir}/ahead", "wb", buffering=0)

    def set_ahead(hours):
        ahead.seek(0)
        ahead.write(struct.pack("q", hours * 3600))

    set_ahead(0)
    subprocess.run(["gcc", "-shared", "-fPIC", "-xc", "-", "-o", library], input=CLOCK, text=True, check=True)
    cluster.kill("production-1")
    cluster.start("production-1", env={"LD_PRELOAD": library, "AHEAD": ahead.name})
    cluster.all_up()
    cluster.sql("production", "CREATE TABLE t (id serial PRIMARY KEY, v int)")
    set_ahead(0 if CONTROL else 1)
    cluster.sql("production", "INSERT INTO t (v) SELECT 0 FROM generate_series(1, 20)")
    set_ahead(0)
    time.sleep(3)
    cluster.kill("catalog-1")
    for second in range(1, 26):
        cluster.sql("production", f"INSERT INTO t (v) VALUES ({second})")
        time.sleep(1)
    wanted = datetime.datetime.now(datetime.timezone.utc).strftime("%Y-%m-%dT%H:%M:%S.%fZ")
    cluster.start("catalog-1")
    cluster.all_up()
    code, answer = cluster.cli("branch", "create", "before", "--at", wanted)
    print(wanted, answer)
    if code:
        assert code == 3, answer
    elif (count := cluster.sql("before", "SELECT count(*) FROM t WHERE v > 0")[0][0]) < 15:
        raise Bug(f"the branch has {count} of the 25 rows that were written in the 25 s before its time")


run(main)
