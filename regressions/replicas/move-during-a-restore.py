"""A replica that moves during a restore leaves its rebuilt tables behind, and the shard never answers again.

Promise: a restore ends, and the cluster then serves the backup's rows.
Trigger: `restore` while production's only node is being drained, and `config apply` while a restore is under way.
Right: the second command of each pair is refused. The control only restores.

Status: fixed, checked
"""

import os
import re
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from lib import CONTROL, HOME, PORT, Cluster, expect, run, until


def replace_in_file(cluster, old, new, port):
    file = Path(cluster.dir, "cluster.toml")
    file.write_text(re.sub(rf"(?s)'{old}'(.*?port = )\d+", rf"'{new}'\g<1>{port}", file.read_text()))
    subprocess.run([f"{HOME}/anabranch", "config", "credentials", file], check=True, capture_output=True)
    cluster.start(new)
    cluster.all_up()
    return str(file)


def main():
    with tempfile.TemporaryDirectory() as points:
        os.environ["ANABRANCH_FAILPOINTS"] = points
        source = Cluster(shards=1, memory="512MB")
        source.sql("production", "CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t VALUES (1)")
        source.must("backup", "start", "--to", f"{source.dir}/backup")
        source.kill()

        cluster = Cluster(shards=1, memory="512MB", port=PORT + 50)
        restore = ("restore", "--from", f"{source.dir}/backup")
        if not CONTROL:
            file = replace_in_file(cluster, "production-1", "production-2", PORT + 90)
            Path(points, "move.settled.all").touch()
            cluster.must("config", "apply", file, "--no-wait")
            expect(cluster.cli(*restore)[0], 3, "a restore during a move")
            Path(points, "move.settled.all").unlink()
            cluster.must("config", "apply", file)

        Path(points, "restore.rebuilt").write_text("freeze")
        restoring = ThreadPoolExecutor().submit(cluster.must, *restore)
        frozen = Path(points, "restore.rebuilt.reached")
        until(frozen.exists, 120, "the tables were not rebuilt")
        if not CONTROL:
            file = replace_in_file(cluster, "production-2", "production-3", PORT + 92)
            expect(cluster.cli("config", "apply", file)[0], 3, "a move during a restore")
        frozen.unlink()
        restoring.result()
        expect(cluster.sql("production", "SELECT * FROM t"), [(1,)], "the restored rows")


run(main)
