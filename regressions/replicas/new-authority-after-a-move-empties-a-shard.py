"""After machines were added, a change of the certificate authority founds shards anew and sets their rows aside.

Promise: operating.md, Security: "Changing the authority needs a restart of all nodes together, each with the latest cluster file."
Trigger: `config apply` adds two shard nodes. Then all nodes stop, get credentials of a new authority, and start with the latest file.
It is a race with the catalog's start, which needs no fault. To lose it each time, the catalog is paused for 8 s.
Right: every row is there. The control renews the nodes' certificates under the same authority, with that pause.

Status: fixed
"""

import glob
import os
import shutil
import signal
import subprocess
import time

import psycopg2

from lib import CONTROL, HOME, PORT, Cluster, expect, run


def main():
    cluster = Cluster(shards=8)
    file = f"{cluster.dir}/cluster.toml"
    cluster.sql("production", "CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t SELECT generate_series(1, 200)")
    for n in (2, 3):
        with open(file, "a") as text:
            text.write(f"\n[[node]]\nid = 'production-{n}'\ncluster = 'production'\nrole = 'shard'\n")
            text.write(f"host = '127.0.0.1'\nport = {PORT + 60 + 2 * n}\nmemory = '768MB'\n")

    def issue():
        subprocess.run([f"{HOME}/anabranch", "config", "credentials", file], check=True, capture_output=True)

    issue()
    cluster.start("production-2"), cluster.start("production-3")
    cluster.must("config", "apply", file)
    expect(cluster.sql("production", "SELECT count(*) FROM t"), [(200,)], "rows after the move")

    def count():
        try:
            cluster.cli("up", timeout=60)
        except subprocess.TimeoutExpired:
            print("up did not end in 60 s")
        try:
            got = cluster.sql("production", "SELECT count(*) FROM t")
        except psycopg2.Error as error:
            got = f"{error.pgcode} {error}"
        aside = [os.path.relpath(path, cluster.dir) for path in glob.glob(f"{cluster.dir}/data/*/set-aside/*")]
        print(f"{got!r}, set aside: {aside}")
        return got

    def layouts():
        return [os.path.getmtime(path) for path in sorted(glob.glob(f"{cluster.dir}/data/production-?/layout"))]

    cluster.must("down")
    shutil.rmtree(f"{cluster.dir}/credentials/nodes")
    if not CONTROL:
        for name in ("ca.key", "ca.pem"):
            os.remove(f"{cluster.dir}/credentials/{name}")
    issue()
    before = layouts()
    up = subprocess.Popen([f"{HOME}/anabranch", "up", "--dir", cluster.dir], stdout=subprocess.DEVNULL, stderr=-2)
    end = time.time() + 60
    while layouts() == before and up.poll() is None and time.time() < end:
        time.sleep(0.002)
    cluster.send("catalog-1", signal.SIGSTOP)
    time.sleep(8)
    cluster.send("catalog-1", signal.SIGCONT)
    time.sleep(10)
    up.kill()
    if count() != [(200,)]:
        cluster.must("down")
        expect(count(), [(200,)], "rows after the change and a further restart")


run(main)
