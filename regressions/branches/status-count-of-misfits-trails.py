"""A branch's status counts the misfits among the rows that the branch shows.

Trigger: a branch has 200 own rows in a table with a unique index. Production inserts rows that share those values,
and the status is asked for as soon as the branch shows each.
Right: it counts them all. With `control` the branch has 20 own rows.

Status: fixed, checked
"""

import http.client
import json

from lib import CONTROL, Cluster, PORT, expect, rows, run


def main():
    cluster = Cluster(shards=1, memory="512MB")
    token = open(f"{cluster.dir}/credentials/admin.token").read().strip()

    def counted():
        server = http.client.HTTPConnection("127.0.0.1", PORT + 10, timeout=60)
        server.request("GET", "/api/v1/branches/b", None, {"Authorization": f"Bearer {token}"})
        return json.load(server.getresponse())["misfit_rows"]

    cluster.sql("production", "CREATE TABLE t (a int, id int, v int, PRIMARY KEY (a, id), UNIQUE (a, v))")
    cluster.branch("b", f"INSERT INTO t SELECT 1, -n, n FROM generate_series(1, {20 if CONTROL else 200}) n")
    production, branch = cluster.connect(), cluster.connect("b")
    for n in range(1, 21):
        rows(production, f"INSERT INTO t VALUES (1, {n}, {n})")
        while not rows(branch, f"SELECT id FROM t WHERE a = 1 AND id = {n}"):
            pass
        expect(counted(), n, "the status's count of misfits")


run(main)
