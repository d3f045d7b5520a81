"""`upgrade finish` exits 0 although a gateway could not save the version, and that gateway then reaches no restarted shard.

Promise: operating.md: the upgrade needs no stop, and `upgrade finish` "is refused unless every node answers".
A restart of a shard node gives clients "a short delay, and no error".
Trigger: a gateway's disk is full, which costs its clients nothing. `upgrade finish` is run, and later a shard node restarts.
Right: a refusal, or a gateway that goes on. The control has the full disk and the restart, and leaves `upgrade finish` out.

Status: fixed
"""
import signal
import time

import psycopg2
from disks import Disks
from lib import CONTROL, HOME, LAST, Cluster, expect, released, run

FULL = r"""
ssize_t write(int fd, const void *from, size_t size) {
  if (bad(fd)) {
    errno = ENOSPC;
    return -1;
  }
  return syscall(SYS_write, fd, from, size);
}
"""


def main():
    disks = Disks(FULL)
    cluster = Cluster(memory="512MB", home=released(LAST))
    cluster.sql("production", "CREATE TABLE t (id int PRIMARY KEY)")
    cluster.must("down")
    cluster.home = HOME
    cluster.must("up")
    disks.spoil("production-gateway-1")
    cluster.sql("production", "INSERT INTO t VALUES (1)")
    if not CONTROL:
        code, answer = cluster.cli("upgrade", "finish")
        print("upgrade finish exited", code, "with", answer)
    cluster.kill("production-1", signal.SIGTERM)
    cluster.start("production-1")
    time.sleep(10)
    try:
        answer = cluster.sql("production", "SELECT * FROM t")
    except psycopg2.Error as error:
        answer = str(error)
    expect(answer, [(1,)], "the gateway's answer after the shard node's restart")


run(main)
