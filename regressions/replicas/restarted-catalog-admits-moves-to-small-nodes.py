"""A catalog that restarts with the new file before `config apply` lets a schema move to nodes that cannot hold it.

Right: the file is refused, as it is in the control, where the catalog does not restart.

Status: fixed
"""
import contextlib
import re
import subprocess
import threading
from pathlib import Path

import psycopg2
from lib import CONTROL, PORT, Bug, Cluster, run, shard_node, until

COLUMNS = ", ".join(f"column_{n} text" for n in range(30))


def drop_a_table(cluster):
    with contextlib.suppress(psycopg2.Error):
        cluster.sql("production", "DROP TABLE t1")


def main():
    cluster = Cluster(shards=8, memory="4GB")
    for batch in range(0, 1400, 200):
        cluster.sql(
            "production",
            "".join(f"CREATE TABLE t{n} (id int PRIMARY KEY, {COLUMNS});" for n in range(batch, batch + 200)),
        )
    cluster.sql("production", "INSERT INTO t0 (id) SELECT generate_series(1, 100)")
    file = Path(cluster.dir, "cluster.toml")
    both = file.read_text() + shard_node("production-2", PORT + 60)
    file.write_text(both)
    cluster.must("up")
    file.write_text(re.sub(r"\[\[node]]\nid = 'production-1'\n(.+\n)*", "", both))
    if not CONTROL:
        cluster.kill("catalog-1")
        cluster.start("catalog-1")
        cluster.leader("control")
    try:
        code, answer = cluster.cli("config", "apply", str(file), timeout=75)
    except subprocess.TimeoutExpired:
        code, answer = None, "still moving after 75 s"
    print(code, str(answer)[:400], flush=True)
    if "after these moves" in str(answer):
        return
    threading.Thread(target=drop_a_table, args=(cluster,), daemon=True).start()
    with contextlib.suppress(TimeoutError):
        until(lambda: not cluster.pids("production-2"), 30, "")
    state = "runs" if cluster.pids("production-2") else "has ended"
    raise Bug(f"the file was not refused; production-2 {state}")


run(main)
