"""A machine cannot be added under the id of one that was drained: the others keep calling the old address.

Promise: add shard nodes to the file, run `config credentials`, start each added node, run `config apply`, and "give the
other machines the new file when convenient" (operating.md, Add or drain machines).
Trigger: production-2 is added, drained and stopped. A new, empty production-2 is then added on another port.
Right: `config apply` takes it in. The control uses the old port again.

Status: fixed
"""

import shutil
import signal
from pathlib import Path

from lib import CONTROL, PORT, Cluster, expect, run, shard_node


def main():
    cluster = Cluster(shards=2, memory="512MB")
    cluster.sql("production", "CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t SELECT generate_series(1, 100)")
    file = Path(cluster.dir, "cluster.toml")
    original = file.read_text()
    file.write_text(original + shard_node("production-2", PORT + 60))
    cluster.must("up")
    cluster.must("config", "apply", str(file))
    file.write_text(original)
    cluster.must("config", "apply", str(file))
    cluster.kill("production-2", signal.SIGTERM)
    shutil.rmtree(cluster.data("production-2"))

    file.write_text(original + shard_node("production-2", PORT + (60 if CONTROL else 62)))
    cluster.must("config", "credentials", str(file))
    cluster.must("up")
    code, answer = cluster.cli("config", "apply", str(file), timeout=90)
    expect(code, 0, f"the exit code of config apply, while every node is up ({answer})")
    expect(cluster.sql("production", "SELECT count(*) FROM t"), [(100,)], "the rows")


run(main)
