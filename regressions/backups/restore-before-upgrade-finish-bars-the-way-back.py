"""A restore writes the backup's newer formats into a cluster whose upgrade is not finished, and the last release then dies on them.

Promise: "Until `upgrade finish`, the cluster writes only what the earlier release reads, so any node can go back".
Trigger: an empty standby cluster of the last release is restarted on this release. It restores a backup of a cluster that writes
a later version and has had a merge. Its nodes then go back.
Right: the restore is refused and names `upgrade finish`, or the nodes start. The control's backup is one of the last release.

Status: fixed
"""
from pathlib import Path

from lib import CONTROL, HOME, LAST, PORT, Bug, Cluster, expect, released, run

OLD = released(LAST)


def main():
    source = Cluster(shards=1, memory="512MB", home=OLD if CONTROL else HOME)
    location = f"{source.dir}/backup"
    source.sql("production", "CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t VALUES (1), (2)")
    source.branch("b", "ALTER TABLE t ADD v int")
    source.merge("b")
    source.must("backup", "start", "--to", location)
    source.must("backup", "stop")
    source.kill()

    standby = Cluster(shards=1, memory="512MB", home=OLD, port=PORT + 50)
    version = standby.must("upgrade", "status")["version"]
    standby.home = HOME
    standby.must("restart")
    code, answer = standby.cli("restore", "--from", location)
    if code:
        assert not CONTROL, answer
        return expect("upgrade finish" in str(answer), True, f"whether {answer} names upgrade finish")
    expect(standby.must("upgrade", "status")["version"], version, "the version that the cluster writes")

    standby.home = OLD
    code, answer = standby.cli("restart", "--patience", "90s")
    errors = [line for line in Path(standby.dir, "logs", "catalog-1.log").open() if "WireException" in line]
    if errors and not standby.pids("catalog-1"):
        raise Bug(
            f"the cluster says that it writes version {version}, but its catalog ends on the last release: {errors[0].strip()}"
        )
    assert code == 0, answer
    expect(standby.sql("production", "SELECT count(*) FROM t"), [(2,)], "the rows")


run(main)
