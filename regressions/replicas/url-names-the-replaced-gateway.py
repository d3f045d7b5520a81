"""After a gateway is replaced, `url` goes on sending users, with their passwords, to the old machine.

Promise (operating.md): a node's certificate is revoked by replacing it; the others "need no restart" and "learn its
address by themselves"; `url` is "for a gateway that is up".
Trigger: `config replace` gives the production gateway a new host (127.0.0.2), and the new node starts.
Right: `url production` names the new host. The control also restarts the catalog.

Status: fixed
"""

import signal
import subprocess
import time
from urllib.parse import urlparse

from lib import CONTROL, Cluster, HOME, expect, run


def main():
    cluster = Cluster(memory="512MB")
    cluster.kill("production-gateway-1")
    subprocess.run(
        [
            f"{HOME}/anabranch",
            "config",
            "replace",
            f"{cluster.dir}/cluster.toml",
            "production-gateway-1",
            "--host",
            "127.0.0.2",
        ],
        check=True,
        capture_output=True,
    )
    if CONTROL:
        cluster.kill("catalog-1", signal.SIGTERM)
    cluster.must("up")
    time.sleep(5)
    expect(urlparse(cluster.must("url", "production")["url"]).hostname, "127.0.0.2", "the host in the URL")


run(main)
