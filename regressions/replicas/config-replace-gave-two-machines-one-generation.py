"""Two operators, each with a copy of the authority's folder, replace the same node one after the other.

Right: the later machine takes the place, and the earlier is shut out. In the control the second operator
first gets the latest folder.

Status: fixed
"""
import shutil
import sys

from lib import CONTROL, HOME, PORT, Bug, Cluster, expect, run, until

NODE = "production-1"


def office(source, name):
    """A copy of the operator's folder, which is also that of a new machine."""
    copy = Cluster.__new__(Cluster)
    copy.home, copy.port, copy.urls, copy.dir = HOME, PORT, {}, f"{source.dir}/{name}"
    shutil.copytree(f"{source.dir}/credentials", f"{copy.dir}/credentials")
    shutil.copy(f"{source.dir}/cluster.toml", copy.dir)
    sys.modules["lib"]._open.append(copy)
    return copy


def state(machine):
    return next(n for n in machine.nodes() if n["id"] == NODE)


def replace(machine, port):
    machine.must("config", "replace", f"{machine.dir}/cluster.toml", NODE, "--host", "127.0.0.1", "--port", str(port))
    machine.cli("start-node", NODE)


def main():
    cluster = Cluster(shards=1, replicas=3, memory="512MB")
    cluster.sql("production", "CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t SELECT generate_series(1, 100)")
    cluster.kill(NODE)
    first = office(cluster, "first")
    replace(first, PORT + 60)
    until(lambda: state(first)["up"], 90, "the first machine did not catch up")
    second = office(first if CONTROL else cluster, "second")
    replace(second, PORT + 62)
    try:
        until(lambda: state(second)["up"] and "replaced" in str(state(first).get("problem")), 60, "")
    except TimeoutError:
        raise Bug(f"neither shut the other out: {state(first)} and {state(second)}") from None
    first.kill(NODE)
    cluster.kill("production-2", 15)
    found = cluster.sql("production", "INSERT INTO t VALUES (0)", "SELECT count(*) FROM t")
    expect(found, [(101,)], "the rows, once the later machine's vote is needed")


run(main)
