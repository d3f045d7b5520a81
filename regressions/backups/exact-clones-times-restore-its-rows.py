"""A clone that nothing tells from its original writes to the backup while that is down.

The clone is the same folders, so it has the same places. Right: once the original is back, no time restores
the clone's rows. In the control the original runs in the clone's stead.

Status: fixed
"""
import os
import shutil

from lib import CONTROL, PORT, Cluster, expect, run, until


def main():
    cluster = Cluster(shards=1, replicas=int(os.environ.get("REPLICAS", "1")), memory="512MB")
    data, saved, location = (f"{cluster.dir}/{name}" for name in ("data", "original", "backup"))

    def latest():
        return cluster.must("backup", "status").get("latest")

    def write_and_save(text):
        cluster.sql("production", f"INSERT INTO t (v) VALUES ('{text}')")
        for _ in range(2):
            before = latest()
            after = until(lambda: (now := latest()) != before and now, 90, "no later time")
        return after

    cluster.sql("production", "CREATE TABLE t (id serial PRIMARY KEY, v text)")
    cluster.must("backup", "start", "--to", location)
    until(latest, 90, "no first time")
    cluster.kill()
    shutil.copytree(data, saved)
    cluster.must("up")
    wanted = write_and_save("original" if CONTROL else "clone")
    cluster.kill()
    if not CONTROL:
        shutil.rmtree(data)
        os.rename(saved, data)
    cluster.must("up")
    write_and_save("original")
    cluster.kill()

    new = Cluster(shards=1, memory="512MB", port=PORT + 45)
    code, answer = new.cli("restore", "--from", location, "--at", wanted)
    if code:
        assert code == 3 and not CONTROL, answer
    else:
        expect(new.sql("production", "SELECT v FROM t WHERE v = 'clone'"), [], f"the clone's rows at {wanted}")


run(main)
