"""After a gateway is added and another retired, `url` names the retired one, and the API misses the new one's sessions.

Promise (operating.md): "Gateways can be added or removed"; "To retire a gateway, stop it, take it out of the file, and
run `config apply`". `url` is for a gateway that is up, and the list of sessions covers all gateways or names the silent.
Trigger: just those steps. The control also restarts the catalog.

Status: fixed, checked
"""
import os
import signal
import subprocess
import time
from urllib.parse import urlparse

from lib import CONTROL, HOME, PORT, Bug, Cluster, rows, run, until

REPLICAS = int(os.environ.get("REPLICAS", "1"))


def main():
    cluster = Cluster(shards=1, replicas=REPLICAS, memory="512MB")
    cluster.url()
    cluster.kill("production-gateway-1", signal.SIGTERM)
    path = f"{cluster.dir}/cluster.toml"
    with open(path) as file:
        parts = [part for part in file.read().split("[[node]]") if "'production-gateway-1'" not in part]
    parts.append(
        "\nid = 'production-gateway-2'\ncluster = 'production'\nrole = 'gateway'\nhost = '127.0.0.1'\n"
        f"port = {PORT + 60}\nclient_port = {PORT + 1}\nmemory = '512MB'\n"
    )
    with open(path, "w") as file:
        file.write("[[node]]".join(parts))
    subprocess.run([f"{HOME}/anabranch", "config", "credentials", path], check=True, capture_output=True)
    if CONTROL:
        cluster.kill("catalog-1", signal.SIGTERM)
    cluster.must("up")
    cluster.must("config", "apply", path)
    until(lambda: "retires [production-gateway-1]" in str(cluster.must("audit")), 60, "it was not retired")

    busy = cluster.connect(gateway=2)
    rows(busy, "BEGIN", "SELECT 1")
    # The catalog gives a gateway a second to answer, which one that has just started may miss.
    end = time.time() + 60
    while wrong := differences(cluster):
        if time.time() > end:
            raise Bug("; ".join(wrong))
        time.sleep(1)


def differences(cluster):
    code, answer = cluster.cli("url", "production")
    found = {
        "the port in `url`": (answer if code else urlparse(answer["url"]).port, PORT + 1),
        "the gateways of GET /sessions": (
            [session["gateway"] for session in cluster.api("GET", "/sessions")["sessions"]],
            ["production-gateway-2"],
        ),
        "production's gateways in GET /status": (
            [(n["id"], n["up"]) for n in cluster.api("GET", "/status")["nodes"] if "production-gateway" in n["id"]],
            [("production-gateway-2", True)],
        ),
    }
    return [f"{what}: got {got}, right is {right}" for what, (got, right) in found.items() if got != right]


run(main)
