"""Eight reports to the operator that are not true. Each case prints its own line.

Promises: `config check` lists every mistake and warns of a fatal zone; `merge wait` exits as `merge apply` would; `--keep` is how
long a merge can be reverted; refused requests are not in the audit log; `/health` is 200 only for a node that can work, so that a
load balancer can check it; `restart --with` goes on once the node is back; `down` stops the nodes.
The control leaves out each case's trigger.

Needs root, for a namespace of its own.

Status: fixed
"""

import os
import shutil
import subprocess
import sys
import time
import urllib.error
import urllib.request

import psycopg2

from lib import CONTROL, Cluster, HOME, PORT, expect, run


TOOL = f"{HOME}/anabranch"
wrong = []


def case(what, got, right):
    print(f"{'right' if got == right else 'WRONG'}: {what}: got {got!r}, right is {right!r}", flush=True)
    if got != right:
        wrong.append(what)


def tool(*words):
    done = subprocess.run([TOOL, *words], capture_output=True, text=True)
    return done.returncode, done.stdout + done.stderr


def check(folder, text):
    with open(f"{folder}/other.toml", "w") as file:
        file.write(text)
    return tool("config", "check", f"{folder}/other.toml")[1]


def main():
    cluster = Cluster(memory="512MB")
    example = open(f"{HOME}/deploy/cluster.toml").read()
    fatal = "db-2" if CONTROL else "sql-2"
    said = check(cluster.dir, example.replace(f'zone = "b"\nhost = "{fatal}', f'zone = "a"\nhost = "{fatal}'))
    case(
        "config check says that any zone may be lost, with all of production's gateways in one",
        "survives" in said,
        False,
    )
    said = check(
        cluster.dir,
        example.replace('host = "db-1.example.com"', 'host = "db 1"' if CONTROL else "").replace(
            "replicas = 3", "replicas = 2"
        ),
    )
    case("config check names a second mistake beside a missing host", "replicas must be" in said, True)

    cluster.sql("production", "CREATE TABLE t (id int PRIMARY KEY, v int)", "INSERT INTO t VALUES (1, 1)")
    cluster.branch("b", "ALTER TABLE t DROP COLUMN v")
    cluster.must("merge", "request", "b")
    if CONTROL:
        cluster.must("merge", "cancel", "b")
    case(
        "merge wait's exit code, for a merge that was never approved",
        cluster.cli("merge", "wait", "b")[0],
        cluster.cli("merge", "apply", "b")[0],
    )
    cluster.merge("b", "--keep", "7d" if CONTROL else "1s")
    code = cluster.cli("merge", "apply", "b", "--keep", "7d")[0]
    time.sleep(5)
    reverted = cluster.cli("merge", "revert", "b")[0] == 0
    case("a second `merge apply --keep 7d` fails, or keeps the merge", code != 0 or reverted, True)
    last = next(e["action"] for e in cluster.must("audit")["entries"] if e["subject"] == "b")
    case("the audit log ends with a revert only if there was one", "revert" in last, reverted)

    # A container's first process always has the id 1.
    node = "branch-gateway-1"
    start = (
        f"setsid {'' if CONTROL else 'unshare --pid --fork'} {TOOL} node --config {cluster.dir}/cluster.toml --id {node}"
        " >/dev/null 2>&1 </dev/null &"
    )
    cluster.kill(node)
    subprocess.run(start, shell=True)
    cluster.all_up()
    code, answer = cluster.cli(
        "restart",
        node,
        "--patience",
        "25s",
        "--with",
        f"kill -9 {' '.join(map(str, cluster.pids(node)))}; sleep 1; {start}",
    )
    cluster.all_up()
    case("restart of a node in a container", answer.get("message"), None)
    cluster.kill(node)

    office = f"{cluster.dir}/new-machine"
    shutil.copytree(f"{cluster.dir}/credentials", f"{office}/credentials")
    shutil.copy(f"{cluster.dir}/cluster.toml", office)
    new = Cluster.__new__(Cluster)
    new.home, new.port, new.urls, new.dir = HOME, PORT, {}, office
    sys.modules["lib"]._open.append(new)
    if not CONTROL:
        tool("config", "replace", f"{office}/cluster.toml", "production-gateway-1", "--host", "127.0.0.2")
        new.start("production-gateway-1")
        time.sleep(5)
    try:
        works = bool(cluster.sql("production", "SELECT count(*) FROM t"))
    except psycopg2.Error:
        works = False
    try:
        healthy = urllib.request.urlopen(f"http://127.0.0.1:{PORT + 25}/health").status == 200
    except (urllib.error.URLError, OSError):
        healthy = False
    case("/health of a replaced gateway is 200 only if it works", healthy, works)

    moved = cluster.dir if CONTROL else cluster.dir + "-moved"
    os.rename(cluster.dir, moved)
    code, said = tool("down", "--dir", moved)
    os.rename(moved, cluster.dir)
    case("nodes that run after `down` said Stopped, in a renamed folder", len(cluster.pids()) if code == 0 else 0, 0)
    expect(wrong, [], "wrong reports")


run(main)
