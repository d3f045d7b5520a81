"""Production returns from a copy with other changes of users, while the catalog is still posting its own.

Right: production keeps the copy's users, and `status` says that the catalog does not know them. With the latest folders
back, the cluster goes on. In the control the copy is an earlier one of the same history, and takes the catalog's users.

Status: fixed
"""
import shutil
import signal

import psycopg2
from lib import CONTROL, Bug, Cluster, run, until

PRODUCTION = [f"production-{n}" for n in (1, 2, 3)]
CATALOG = [f"catalog-{n}" for n in (1, 2, 3)]


def main():
    cluster = Cluster(shards=2, replicas=3, memory="512MB")

    def stop(nodes):
        for node in nodes:
            cluster.send(node, signal.SIGKILL)
        for node in nodes:
            cluster.kill(node)

    def save(name, nodes):
        for node in nodes:
            shutil.copytree(cluster.data(node), f"{cluster.dir}/{name}/{node}")

    def put_back(name, nodes):
        for node in nodes:
            shutil.rmtree(cluster.data(node))
            shutil.copytree(f"{cluster.dir}/{name}/{node}", cluster.data(node))

    def add(name):
        token = cluster.must("user", "add", name, "--role", "application")["token"]
        return cluster.must("url", "production", env={"ANABRANCH_TOKEN": token})["url"]

    def logs_in(url):
        try:
            psycopg2.connect(url, connect_timeout=30).close()
            return True
        except psycopg2.OperationalError:
            return False

    add("ana")
    stop(PRODUCTION + CATALOG)
    save("first", PRODUCTION + CATALOG)
    cluster.must("up")
    add("bob")
    stop(PRODUCTION + CATALOG)
    save("with-bob", PRODUCTION)
    put_back("first", PRODUCTION + CATALOG)
    cluster.must("up")
    cluster.sql("production", "SELECT 1")
    add("cy")
    stop(PRODUCTION)
    save("latest", PRODUCTION)
    dan = add("dan")
    put_back("first" if CONTROL else "with-bob", PRODUCTION)
    for node in PRODUCTION:
        cluster.cli("start-node", node)

    if not CONTROL:
        try:
            until(lambda: "changes of users" in str(cluster.cli("status")[1]), 40, "status")
        except TimeoutError:
            raise Bug("production had users of another history, and status does not say so") from None
        stop(PRODUCTION)
        put_back("latest", PRODUCTION)
        cluster.cli("up")
    until(lambda: logs_in(dan), 60, "the latest user cannot log in")
    cluster.all_up()
    add("eve")


run(main)
