"""Every time that `backup status` offers can be restored, also after a catalog node was paused.

The catalog's leader dies. The next one is paused for a while, just as it lists the backup's indexes, and a third goes
on with the backup. When the paused one wakes, it deletes every log file after the index that it had listed.
The store tells the script when to pause, and lists no indexes until the dead node is back: one that has crashed votes only
once it has heard from both peers, so an earlier pause leaves no third leader. In the control the pause comes a few seconds later.

Status: fixed
"""
import signal
import threading
import time

from lib import CONTROL, PORT, Cluster, expect, run, until
from s3 import Store


class Watched(Store):
    on_request = None
    lists = True

    def answer(self, method, path, body):
        listing = "prefix=" in path and "moments" in path
        if listing and not self.lists:
            return 503, b"<Error><Code>SlowDown</Code></Error>"
        answer = super().answer(method, path, body)
        due = method == "PUT" and "/moments/" in path if CONTROL else listing
        if due and self.on_request:
            act, self.on_request = self.on_request, None
            act()
        return answer


def main():
    store, cluster = Watched(), Cluster(shards=1, replicas=3, memory="512MB")
    cluster.sql("production", "CREATE TABLE t (id serial PRIMARY KEY)")
    cluster.must("backup", "start", "--to", store.location)

    def write_and_save():
        cluster.sql("production", "INSERT INTO t DEFAULT VALUES")
        for _ in range(2):
            before = store.objects["billing/latest"]
            until(lambda: store.objects["billing/latest"] != before, 90, "no later index")

    def pause():
        paused.append(cluster.leader("control"))
        cluster.send(paused[0], signal.SIGSTOP)
        stopped.set()

    write_and_save()
    paused, stopped, first = [], threading.Event(), cluster.leader("control")
    store.lists = False
    cluster.kill(first)
    cluster.start(first)
    cluster.all_up()
    store.on_request = pause
    store.lists = True
    assert stopped.wait(90)
    for _ in range(4):
        write_and_save()
    status = cluster.must("backup", "status")
    assert "problem" not in status, status
    logs = {key for key in store.objects if "/log/" in key}
    cluster.send(paused[0], signal.SIGCONT)
    time.sleep(10)
    print(f"{len(logs - set(store.objects))} of {len(logs)} log files are gone")
    print(status, cluster.must("backup", "status"), sep="\n")
    cluster.kill()

    new = Cluster(shards=1, memory="512MB", port=PORT + 50)
    code, answer = new.cli("restore", "--from", store.location, "--at", status["latest"])
    expect(answer if code else new.sql("production", "SELECT count(*) FROM t"), [(5,)], "the restore")


run(main)
