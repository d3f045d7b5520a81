"""A gateway that is taken out of the cluster file and later put back stays out of service, and `restart` waits for it in vain.

Promise (operating.md): "Gateways can be added or removed", and `restart` restarts every node.
Trigger: a second gateway is taken out of the file, and the nodes are restarted for any reason. Later it is put back with a new
certificate, since taking it out revoked the old one, and started.
Right: it serves, at the latest after `anabranch restart`. The control leaves the restart in between out.

Status: fixed
"""

import re
import signal
import subprocess
from pathlib import Path

from lib import Bug, CONTROL, Cluster, run, until

GATEWAY = "production-gateway-2"


def require_remedy(cluster):
    """With its old certificate it stays out, and must say how to get in."""
    cluster.start(GATEWAY)
    log = Path(cluster.dir) / "logs" / f"{GATEWAY}.log"
    try:
        until(lambda: "config replace" in log.read_text(), 30, "the remedy")
    except TimeoutError:
        raise Bug(f"its log names no remedy: {log.read_text()[-600:]}") from None
    cluster.kill(GATEWAY)


def main():
    cluster = Cluster(shards=1, gateways=2, memory="512MB")
    path = f"{cluster.dir}/cluster.toml"
    with open(path) as file:
        whole = file.read()
    cluster.kill(GATEWAY, signal.SIGTERM)
    with open(path, "w") as file:
        file.write(re.sub(rf"\n\[\[node\]\]\nid = '{GATEWAY}'\n(.+\n)+", "", whole))
    if not CONTROL:
        cluster.must("restart", "production-1")
    with open(path, "w") as file:
        file.write(whole)
    if not CONTROL:
        require_remedy(cluster)
    subprocess.run(
        [f"{cluster.home}/anabranch", "config", "replace", path, GATEWAY, "--host", "127.0.0.1"],
        check=True,
        capture_output=True,
    )
    try:
        print("start-node:", cluster.cli("start-node", GATEWAY, timeout=15))
    except subprocess.TimeoutExpired:
        print("start-node still waits")
    code, answer = cluster.cli("restart", "--patience", "15s", "production-1")
    if code:
        raise Bug(f"restart exited {code}: {answer}")


run(main)
