"""`anabranch schema` prints a script that loads as the same schema.

With LANG=C.UTF-8 and an LC_TIME that is not installed, as ssh forwards it, it prints ? for an accent and exits 0.
In the control that locale is installed.

Status: fixed, checked
"""
import os
import subprocess

from lib import CONTROL, Cluster, expect, run


def main():
    cluster = Cluster(shards=1, memory="512MB")
    cluster.sql("production", "CREATE TABLE t (id int PRIMARY KEY, n text DEFAULT 'caf\u00e9')")
    env = {name: value for name, value in os.environ.items() if not name.startswith(("LC_", "LANG"))}
    env.update(LANG="C.UTF-8", LC_TIME="C.UTF-8" if CONTROL else "xx_XX.UTF-8")
    command = [f"{cluster.home}/anabranch", "schema", "production", "--dir", cluster.dir]
    script = subprocess.run(command, env=env, check=True, capture_output=True).stdout.decode()
    expect("caf\u00e9" in script, True, f"whether {script!r} has the default")


run(main)
