"""A branch's dump fails at a table with misfits even with --exclude-table-data, if the table has a serial or identity column.

Status: fixed
"""
import subprocess

from lib import CONTROL, Bug, Cluster, run


def main():
    cluster = Cluster()
    cluster.sql("production", f"CREATE TABLE charges (id {'int' if CONTROL else 'serial'} PRIMARY KEY, cents int)")
    cluster.branch("b", "ALTER TABLE charges ADD CHECK (cents > 0)")
    cluster.sql("production", "INSERT INTO charges VALUES (1, -5)")
    cluster.must("branch", "wait", "b")
    assert subprocess.run(["pg_dump", cluster.url("b")], capture_output=True).returncode, "there is no misfit"
    dump = subprocess.run(["pg_dump", cluster.url("b"), "--exclude-table-data=charges"], capture_output=True, text=True)
    if dump.returncode:
        raise Bug(f"the dump fails with the option that it advises: {dump.stderr[:240]!r}")


run(main)
