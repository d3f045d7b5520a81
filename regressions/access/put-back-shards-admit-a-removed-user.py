"""Shards that are put back from older copies let a removed user log in for as long as the catalog is down.

The gateway has seen the removal, and is restarted too. Once the catalog is put back as well, the user is one of its
own again, and gets in. The control starts the shards on their own folder.

Status: fixed
"""
import json
import shutil
import signal
import time
import urllib.request

import psycopg2
from lib import CONTROL, PORT, Bug, Cluster, rows, run, until

SHARDS, CATALOG, GATEWAY = "production-1", "catalog-1", "production-gateway-1"


def gets_in(url):
    try:
        return rows(psycopg2.connect(url, connect_timeout=30), "SELECT 1")
    except psycopg2.OperationalError:
        return False


def main():
    cluster = Cluster(memory="512MB")
    token = cluster.must("user", "add", "eve", "--role", "application")["token"]
    request = urllib.request.Request(
        f"http://127.0.0.1:{PORT + 10}/api/v1/databases/production/url", headers={"Authorization": f"Bearer {token}"}
    )
    eve, admin = json.load(urllib.request.urlopen(request))["url"], cluster.url()

    def put_back(node):
        shutil.rmtree(cluster.data(node))
        shutil.copytree(f"{cluster.dir}/copy-{node}", cluster.data(node))

    for node in (SHARDS, CATALOG):
        cluster.kill(node, signal.SIGTERM)
        shutil.copytree(cluster.data(node), f"{cluster.dir}/copy-{node}")
        cluster.start(node)
    cluster.all_up()
    cluster.must("user", "remove", "eve")
    time.sleep(8)
    for node in (CATALOG, GATEWAY, SHARDS):
        cluster.kill(node, signal.SIGTERM)
    if not CONTROL:
        put_back(SHARDS)
    for node in (SHARDS, GATEWAY):
        cluster.cli("start-node", node)
    until(lambda: gets_in(admin), 120, "the administrator cannot log in")
    if gets_in(eve):
        raise Bug("the removed user logged in")
    if not CONTROL:
        put_back(CATALOG)
        cluster.start(CATALOG)
        until(lambda: gets_in(eve), 90, "a user of the catalog that was put back cannot log in")


run(main)
