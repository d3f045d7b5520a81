"""A merge neither ends nor is refused if the leader's build keeps failing and its followers' disks are slower.

Both followers finish their builds, but the lead stays with the replica that cannot build, since it is the quickest.
The control has the same slow followers, and a leader that can build. Needs gcc.

Status: fixed
"""
import contextlib
import threading
import time

import psycopg2
from disks import Disks
from lib import CONTROL, Bug, Cluster, rows, run, until

FAILED_BUILDS_AND_SLOW_PEERS = r"""
int fdatasync(int fd) {
  char link[40], path[900] = {0}, slow[1200];
  snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
  snprintf(slow, sizeof slow, "%s/slow", getenv("BAD_DISKS"));
  if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/data/production-")) {
    if (FAILS && bad(fd) && strstr(path, "/builds/")) {
      errno = EIO;
      return -1;
    }
    if (!bad(fd) && strstr(path, ".segment") && !access(slow, F_OK)) usleep(400000);
  }
  return syscall(SYS_fdatasync, fd);
}
""".replace(
    "FAILS", "0" if CONTROL else "1"
)


def main():
    disks = Disks(FAILED_BUILDS_AND_SLOW_PEERS)
    cluster = Cluster(shards=1, replicas=3)
    cluster.sql(
        "production",
        "CREATE TABLE t (id int PRIMARY KEY, v int)",
        "INSERT INTO t SELECT g, g FROM generate_series(1, 8000) g",
    )
    cluster.branch("b", "CREATE INDEX ON t (v)")
    cluster.must("merge", "request", "b")
    cluster.must("merge", "approve", "b")

    def warm():
        return not any(node["warming"] for node in cluster.nodes() if node["id"][:-1] == "production-")

    until(warm, 240, "production is still warming up")

    def write(key):
        connection, end = cluster.connect(), time.time() + 200
        with contextlib.suppress(psycopg2.OperationalError):
            while time.time() < end:
                rows(connection, f"UPDATE t SET v = v + 1 WHERE id = {key}")
                time.sleep(0.1)

    for key in range(1, 13):
        threading.Thread(target=write, args=(key,), daemon=True).start()
    leader = cluster.leader()
    disks.spoil(leader)
    disks.spoil("slow")
    time.sleep(4)
    # So slow a log would also hold the swap back, so only the steps before that are judged.
    cluster.must("merge", "apply", "b", "--no-wait", "--postpone-swap")

    def state_after(seconds):
        end = time.time() + seconds
        while (status := cluster.must("merge", "status", "b"))["state"] != "ready" and time.time() < end:
            time.sleep(3)
        return status

    status = state_after(75)
    if status["state"] != "ready":
        print("bad disk:", leader, "leader:", cluster.leader(), "slowest shard:", status.get("slowest_shard"))
        disks.mend("slow")
        print("with quick followers and the same bad disk:", state_after(40)["state"])
        raise Bug(f"after 75 s the merge of 8,000 rows is {status['state']}, with problem={status.get('problem')}")


run(main)
