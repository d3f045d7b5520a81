"""Promise: a migration tool finds on a branch the history that goes with the branch's schema.

Trigger: two branches each give a migration Flyway's next rank. One is merged and recorded, and the other is rebased
through the HTTP API, as the console does it.
Right: the rebased branch lists both. In the control the command line rebases it.

Status: fixed
"""

import http.client

from lib import CONTROL, Cluster, PORT, expect, run, until


def migration(name):
    return (
        f"ALTER TABLE invoices ADD {name} int",
        f"INSERT INTO flyway_schema_history VALUES (1, '{name}', '{name}.sql')",
    )


def main():
    cluster = Cluster(shards=1, memory="512MB")
    cluster.sql(
        "production",
        "CREATE TABLE flyway_schema_history (installed_rank int PRIMARY KEY, version text, script text)",
        "CREATE TABLE invoices (id int PRIMARY KEY)",
    )
    cluster.branch("memo", *migration("memo"))
    cluster.branch("tax", *migration("tax"))
    cluster.merge("tax")
    cluster.must("record-migrations", "tax")
    if CONTROL:
        cluster.must("branch", "rebase", "memo")
    else:
        token = open(f"{cluster.dir}/credentials/admin.token").read().strip()
        server = http.client.HTTPConnection("127.0.0.1", PORT + 10, timeout=60)
        server.request("POST", "/api/v1/branches/memo/rebase", None, {"Authorization": f"Bearer {token}"})
        server.getresponse().read()
    column = "SELECT 1 FROM information_schema.columns WHERE column_name = 'tax'"
    until(lambda: cluster.sql("memo", column), 60, "the rebase")
    cluster.must("branch", "wait", "memo")
    listed = cluster.sql("memo", "SELECT version FROM flyway_schema_history ORDER BY 1")
    expect(listed, [("memo",), ("tax",)], "the branch's history")


run(main)
