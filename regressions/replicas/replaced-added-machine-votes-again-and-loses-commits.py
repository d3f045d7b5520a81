"""An added machine that was later replaced is let in again by a peer that lost its disk, and acknowledged rows are lost.

Promise: after `config replace` the others "refuse the old machine, even if it comes back", and get new files "when convenient".
"If only the disk was lost, just start the node again. Its peers tell it of any replacement that it has forgotten" (operating.md).
Trigger: production-4 and -5 came by `config apply`, and production-3 still has the first file. production-4 is replaced, and the
old machine comes back, refused. Rows are written while production-5 is paused. While the new machine is down, production-3
starts with an empty disk, and the catalog is five seconds late to answer it. Only one disk is ever lost.
Right: the shard waits for the new machine, and then has every row. In the control production-3's file has the added nodes.

Status: fixed
"""

import re
import shutil
import signal
import sys
import time
from pathlib import Path

import psycopg2
from lib import CONTROL, HOME, PORT, Cluster, expect, rows, run, shard_node, until

CATALOG = ("catalog-1", "catalog-2", "catalog-3")


def machines(origin, name, text):
    """A folder for machines that have another cluster file."""
    other = Cluster.__new__(Cluster)
    other.home, other.port, other.urls, other.dir = HOME, PORT, {}, f"{origin.dir}/{name}"
    shutil.copytree(f"{origin.dir}/credentials", f"{other.dir}/credentials")
    Path(other.dir, "cluster.toml").write_text(text)
    sys.modules["lib"]._open.append(other)
    return other


def node(folder, name):
    return next(each for each in folder.nodes() if each["id"] == name)


def main():
    first = Cluster(shards=1, replicas=3, memory="512MB")
    first.sql("production", "CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t SELECT generate_series(1, 100)")
    for name in ("branch-1", "branch-2", "branch-3", "branch-gateway-1"):
        first.kill(name)

    text = re.sub(r"\[\[node]]\nid = 'production-[12]'\n(.+\n)*", "", Path(first.dir, "cluster.toml").read_text())
    text += shard_node("production-4", PORT + 60) + shard_node("production-5", PORT + 62)
    added = machines(first, "added", text)
    added.must("config", "credentials", f"{added.dir}/cluster.toml")
    added.start("production-4")
    added.start("production-5")
    added.must("config", "apply", f"{added.dir}/cluster.toml")
    first.kill("production-1")
    first.kill("production-2")

    new = machines(added, "new", text)
    added.kill("production-4")
    new.must(
        "config", "replace", f"{new.dir}/cluster.toml", "production-4", "--host", "127.0.0.1", "--port", str(PORT + 64)
    )
    new.start("production-4")

    def all_up():
        return all(each["up"] for each in new.nodes() if each["cluster"] == "production")

    until(all_up, 90, "the new machine did not catch up")
    added.start("production-4")
    print(
        "the old machine:",
        until(lambda: "replaced" in str(node(added, "production-4")) and "refused", 30, "not refused"),
    )

    added.send("production-5", signal.SIGSTOP)
    time.sleep(7)  # Until its connections are closed, so that no entry waits in their buffers.
    connection = first.connect()
    for i in range(101, 201):
        rows(connection, f"INSERT INTO t VALUES ({i})")

    new.kill("production-4")
    first.kill("production-3")
    shutil.rmtree(first.data("production-3"))
    added.send("production-5", signal.SIGCONT)
    for name in CATALOG:
        first.send(name, signal.SIGSTOP)
    (added if CONTROL else first).start("production-3")
    time.sleep(5)
    for name in CATALOG:
        first.send(name, signal.SIGCONT)
    try:
        print("rows while the new machine is down:", first.sql("production", "SELECT count(*) FROM t"))
    except psycopg2.Error as error:
        print("while the new machine is down:", str(error).strip())

    new.start("production-4")
    until(all_up, 90, "not all replicas are up")
    expect(first.sql("production", "SELECT count(*) FROM t"), [(200,)], "acknowledged rows, with all three replicas up")


run(main)
