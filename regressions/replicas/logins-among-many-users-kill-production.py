"""With many users, a burst of logins kills production's shard node.

Promise: 5,000 users and 4,096 connections are within the limits; overload gives back-pressure or an error, and no node dies.
Trigger: 5,000 users exist, and 1,000 clients log in at once, as pools do after a gateway's restart. They run no statement.
Right: no node dies. The control has 10 users.

Status: fixed
"""

import collections
import glob
import http.client
import os
from concurrent.futures import ThreadPoolExecutor

import psycopg2

from lib import CONTROL, Cluster, PORT, expect, run


def main():
    cluster = Cluster(shards=4, replicas=int(os.environ.get("REPLICAS", 1)))
    token = open(f"{cluster.dir}/credentials/admin.token").read().strip()

    def add(i):
        server = http.client.HTTPConnection("127.0.0.1", PORT + 10, timeout=60)
        server.request(
            "POST", f"/api/v1/users/user-{i}", '{"roles": ["application"]}', {"Authorization": f"Bearer {token}"}
        )
        return server.getresponse().status

    def log_in(_):
        try:
            psycopg2.connect(url, connect_timeout=40).close()
            return "logged in"
        except psycopg2.Error as error:
            return str(error).split("failed:")[-1].strip()[:60]

    with ThreadPoolExecutor(16) as pool:
        print("users:", collections.Counter(pool.map(add, range(9 if CONTROL else int(os.environ.get("USERS", 4999))))))
    url = cluster.url()
    for _ in range(3):
        with ThreadPoolExecutor(1000) as pool:
            print(collections.Counter(pool.map(log_in, range(1000))))
        dead = [
            os.path.basename(log)
            for log in glob.glob(f"{cluster.dir}/logs/*.log")
            if "OutOfMemoryError" in open(log).read()
        ]
        expect(dead, [], "nodes that ran out of memory")


run(main)
