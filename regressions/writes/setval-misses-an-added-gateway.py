"""Once setval has returned, no gateway gives a lower value (docs/sequences.md).

Trigger: a gateway is added to the cluster's file, and starts while the first gateway is paused. That one then goes on.
Rows are loaded with their own ids through it, and setval moves the counter past them.
Right: an insert through the added gateway then gets an id above the loaded ones.
The control leaves out the pause.

Status: fixed
"""

import signal
import subprocess
import time

from lib import CONTROL, Bug, Cluster, rows, run

INSERT = "INSERT INTO invoices DEFAULT VALUES RETURNING id"


def add_gateway(cluster):
    with open(f"{cluster.dir}/cluster.toml", "a") as file:
        file.write("\n[[node]]\nid = 'production-gateway-2'\ncluster = 'production'\nrole = 'gateway'\n")
        file.write(f"host = '127.0.0.1'\nport = {cluster.port + 60}\nclient_port = {cluster.port + 1}\n")
        file.write("memory = '512MB'\n")
    command = [f"{cluster.home}/anabranch", "config", "credentials", f"{cluster.dir}/cluster.toml"]
    subprocess.run(command, check=True, capture_output=True)
    cluster.start("production-gateway-2")


def main():
    cluster = Cluster()
    first = cluster.connect()
    rows(first, "CREATE TABLE invoices (id serial PRIMARY KEY)")
    if not CONTROL:
        cluster.send("production-gateway-1", signal.SIGSTOP)
    add_gateway(cluster)
    added = cluster.connect(gateway=2)
    time.sleep(6)
    cluster.send("production-gateway-1", signal.SIGCONT)
    time.sleep(5)
    for _ in range(5):
        [(last,)] = rows(added, INSERT)
        [(highest,)] = rows(
            first,
            f"INSERT INTO invoices VALUES ({last + 1000})",
            "SELECT setval(pg_get_serial_sequence('invoices', 'id'), max(id)) FROM invoices",
        )
        [(given,)] = rows(added, INSERT)
        if given <= highest:
            raise Bug(f"after setval to {highest} had returned, the added gateway gave {given}")


run(main)
