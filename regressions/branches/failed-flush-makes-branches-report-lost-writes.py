"""After one failed sync of a table file on production's leader, branches say that production has lost writes.

Nothing is lost: the replica goes back to its last flush and replays its log. But it answers the mirror's waiting
read from that older state. `branch wait` then fails, and tells the user to drop every branch. Needs gcc.

Status: fixed
"""
import json
import time
import urllib.error
import urllib.request

from disks import Disks
from lib import CONTROL, PORT, Bug, Cluster, expect, rows, run

ONE_FAILED_SYNC = r"""
int fdatasync(int fd) {
  char link[40], path[900] = {0}, once[1200];
  snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
  snprintf(once, sizeof once, "%s/once", getenv("BAD_DISKS"));
  if (bad(fd) && readlink(link, path, sizeof path - 1) > 0 && strstr(path, ".sst") && !unlink(once)) {
    errno = EIO;
    return -1;
  }
  return syscall(SYS_fdatasync, fd);
}
"""


def main():
    disks = Disks(ONE_FAILED_SYNC)
    cluster = Cluster(shards=1, replicas=3)
    with open(f"{cluster.dir}/credentials/admin.token") as file:
        headers = {"Authorization": f"Bearer {file.read().strip()}"}
    wait = urllib.request.Request(f"http://127.0.0.1:{PORT + 10}/api/v1/branches/b/wait", None, headers, method="POST")
    production = cluster.connect()
    rows(production, "CREATE TABLE t (id serial PRIMARY KEY, v text UNIQUE)")
    cluster.branch("b")
    for attempt in range(1, 3 if CONTROL else 7):
        rows(production, "CREATE TABLE junk (id int PRIMARY KEY)", "INSERT INTO junk VALUES (1)", "DELETE FROM junk")
        for _ in range(60):
            rows(production, "INSERT INTO t (v) SELECT md5(random()::text) FROM generate_series(1, 500)")
        leader = cluster.leader()
        disks.spoil(leader)
        if not CONTROL:
            disks.spoil("once")
        # Freeing a table's disk flushes the store.
        rows(production, "DROP TABLE junk")
        refusals, end = [], time.time() + 7
        while time.time() < end:
            try:
                urllib.request.urlopen(wait, timeout=60).close()
            except urllib.error.HTTPError as error:
                refusals.append(json.load(error)["message"])
            time.sleep(0.02)
        disks.mend(leader)
        expect(rows(production, "SELECT count(*) FROM t"), [(attempt * 30000,)], "production's rows")
        alarms = [message for message in refusals if "lost writes" in message]
        if alarms:
            raise Bug(f"after fault {attempt} production has every row, but {len(alarms)} waits failed: {alarms[0]}")


run(main)
