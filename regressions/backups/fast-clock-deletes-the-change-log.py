"""A production node whose clock is a day ahead for three seconds deletes its shards' whole change log.

The entries that the backup had not yet saved go too, so it has a gap, and no branch can show an earlier time.
Only that node's wall clock is changed. Needs gcc.

Status: fixed
"""
import datetime
import struct
import subprocess
import threading
import time

from lib import CONTROL, Bug, Cluster, rows, run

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
    done = threading.Event()

    def write():
        connection = cluster.connect()
        while not done.wait(0.02):
            rows(connection, "INSERT INTO t (v) VALUES (1)")

    threading.Thread(target=write, daemon=True).start()
    cluster.must("backup", "start", "--to", f"{cluster.dir}/backup")
    earliest = cluster.must("backup", "status")["earliest"]
    before = datetime.datetime.now(datetime.timezone.utc).strftime("%Y-%m-%dT%H:%M:%SZ")
    time.sleep(2)
    set_ahead(0 if CONTROL else 25)
    time.sleep(3)
    set_ahead(0)
    time.sleep(10)
    done.set()
    wrong = [
        f"the backup has a gap ({entry['detail']})"
        for entry in cluster.must("audit")["entries"]
        if entry["action"] == "backup.gap"
    ]
    print("earliest:", earliest, "then", cluster.must("backup", "status")["earliest"])
    code, answer = cluster.cli("branch", "create", "before", "--at", before)
    if code:
        wrong.append(f"a branch of under a minute ago is refused: {answer}")
    if wrong:
        raise Bug("; ".join(wrong))


run(main)
