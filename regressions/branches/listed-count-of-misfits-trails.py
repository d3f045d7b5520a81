"""The list of branches counts the misfits among the rows that each branch shows.

Trigger: a branch has 200 own rows in a table with a unique index. Production inserts rows that share those values,
and the list is asked for as soon as the branch shows each. Then the same with 30,000 own rows.
Right: it counts them all. Past 20,000 own values it may give no count, but never an old one. With `control` the branch has 20 and 40 own rows.

Status: fixed
"""

import http.client
import json

from lib import CONTROL, Cluster, PORT, expect, rows, run, until


def main():
    cluster = Cluster(shards=1, memory="512MB")
    token = open(f"{cluster.dir}/credentials/admin.token").read().strip()

    def get(path):
        server = http.client.HTTPConnection("127.0.0.1", PORT + 10, timeout=60)
        server.request("GET", f"/api/v1/{path}", None, {"Authorization": f"Bearer {token}"})
        return json.load(server.getresponse())

    def listed():
        return get("branches")["branches"][0]

    def clash(n):
        rows(production, f"INSERT INTO t VALUES (1, {n}, {n})")
        while not rows(branch, f"SELECT id FROM t WHERE a = 1 AND id = {n}"):
            pass

    some, many = (20, 40) if CONTROL else (200, 30_000)
    cluster.sql("production", "CREATE TABLE t (a int, id int, v int, PRIMARY KEY (a, id), UNIQUE (a, v))")
    cluster.branch("b", f"INSERT INTO t SELECT 1, -n, n FROM generate_series(1, {some}) n")
    production, branch = cluster.connect(), cluster.connect("b")
    for n in range(1, 21):
        clash(n)
        entry = listed()
        # A shard that takes over a second to answer is named as a problem, and gives no figures.
        expect(entry.get("misfit_rows"), None if "problem" in entry else n, "the list's count of misfits")
    rows(branch, f"INSERT INTO t SELECT 1, -n, n FROM generate_series({some + 1}, {many}) n")
    for n in range(21, 41):
        clash(n)
        expect(listed().get("misfit_rows", n), n, "the list's count among many own rows")
        status = get("branches/b")
        expect(n if status.get("counting") else status["misfit_rows"], n, "the status's count among many own rows")
    until(lambda: listed().get("misfit_rows") == 40, 60, "the list's count once the rows stand still")


run(main)
