"""`config apply` cannot take the cluster file of a few hundred nodes, since the API limits every body to 64 KiB.

Promise: "Shard nodes and their zones change by `config apply`", in clusters of up to 1024 shards (operating.md).
Trigger: a valid file of 400 nodes. All but five are gateways, so none need run.
Right: the file is applied. The control has 40 nodes.

Status: fixed
"""

from pathlib import Path

from lib import CONTROL, PORT, Cluster, expect, run

NODE = """
[[node]]
id = "production-gateway-{n}"
cluster = "production"
role = "gateway"
host = "127.1.{high}.{low}"
zone = "eu-west-1a"
port = {port}
client_port = {client}
memory = "8GB"
"""


def main():
    cluster = Cluster(shards=1, memory="512MB")
    large = Path(cluster.dir, "large.toml")
    more = [
        NODE.format(n=n, high=n // 200, low=n % 200 + 1, port=PORT + 60, client=PORT + 62)
        for n in range(2, 37 if CONTROL else 397)
    ]
    large.write_text(Path(cluster.dir, "cluster.toml").read_text() + "".join(more))
    cluster.must("config", "check", str(large))
    code, answer = cluster.cli("config", "apply", str(large))
    expect(code, 0, f"the exit code for a file of {large.stat().st_size} bytes ({answer})")


run(main)
