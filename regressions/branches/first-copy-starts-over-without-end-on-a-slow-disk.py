"""A first `branch create` never ends if the branch nodes' disks sync slowly: the copy changes its lender every few seconds.

A sync takes 500 ms for the store's files, and 50 ms for others.
The control has the same disks, but one production follower is down, so there is no other lender to change to.

Status: fixed
"""
import glob
import io
import os
import shutil
import subprocess
import tempfile
import time

from lib import CONTROL, Bug, Cluster, expect, rows, run

SLOW_SYNCS = r"""
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
static void slow(int fd) {
  char link[40], path[900] = {0};
  snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
  if (!access(getenv("SLOW_FLAG"), F_OK) && readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/data/branch-"))
    usleep(strstr(path, "/store-") ? 500000 : 50000);
}
int fsync(int fd) { slow(fd); return syscall(SYS_fsync, fd); }
int fdatasync(int fd) { slow(fd); return syscall(SYS_fdatasync, fd); }
"""


def main():
    folder = tempfile.mkdtemp(prefix="slow-disk-")
    try:
        subprocess.run(f"gcc -shared -fPIC -xc - -o {folder}/slow.so".split(), input=SLOW_SYNCS, text=True, check=True)
        os.environ.update(LD_PRELOAD=f"{folder}/slow.so", SLOW_FLAG=f"{folder}/slow")
        create_a_branch()
    finally:
        shutil.rmtree(folder)


def create_a_branch():
    cluster = Cluster(shards=1, replicas=3, retention="16MB")
    production = cluster.connect()
    rows(production, "CREATE TABLE small (id int PRIMARY KEY)", "INSERT INTO small VALUES (1)")
    rows(production, "CREATE TABLE big (id int PRIMARY KEY, pad text)")
    for part in range(6):
        lines = "".join(f"{320 * part + i}\t{os.urandom(16384).hex()}\n" for i in range(320))
        production.cursor().copy_expert("COPY big FROM STDIN", io.StringIO(lines), 65536)
    if CONTROL:
        cluster.kill("production-3" if cluster.leader() != "production-3" else "production-2")

    open(os.environ["SLOW_FLAG"], "w").close()
    start = time.time()
    try:
        cluster.must("branch", "create", "first", timeout=100)
    except subprocess.TimeoutExpired:
        raise Bug(f"branch create has not ended after 100 s, and has begun its copy of 60 MB {copies(cluster)} times")
    print(f"branch create took {time.time() - start:.0f} s and {copies(cluster)} copies")
    expect(cluster.sql("first", "SELECT * FROM small"), [(1,)], "the branch's rows")


def copies(cluster):
    return sum(open(log).read().count("Seeding shard") for log in glob.glob(f"{cluster.dir}/logs/branch-*.log"))


run(main)
