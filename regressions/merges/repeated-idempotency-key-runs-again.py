"""A request that is repeated with its Idempotency-Key runs again: it approves later DDL, and brings a removed user back.

Promise: "The same key, method and path are one command". The one stated limit is that a repeated request for a
token gives a new token.
Trigger: a client repeats a request, with its key, after someone else's later command.
Right: the repeats change nothing. The control leaves the repeats out.

Status: fixed
"""

import http.client
import json

from lib import CONTROL, Cluster, PORT, expect, run


def main():
    cluster = Cluster(memory="512MB")
    with open(f"{cluster.dir}/credentials/admin.token") as file:
        admin = file.read().strip()
    approver = cluster.must("user", "add", "rita", "--role", "approver")["token"]
    cluster.must("user", "add", "dan", "--role", "developer")
    cluster.sql("production", "CREATE TABLE invoices (id int PRIMARY KEY, cents int)")
    cluster.branch("tax", "ALTER TABLE invoices ADD COLUMN tax int")
    cluster.must("merge", "request", "tax")

    def send_all():
        for token, method, path, body in (
            (approver, "POST", "/branches/tax/merge/approve", {}),
            (admin, "POST", "/users/guest", {"roles": ["administrator"]}),
            (admin, "PUT", "/users/dan/roles", {"roles": ["developer", "application"]}),
        ):
            connection = http.client.HTTPConnection("127.0.0.1", PORT + 10, timeout=30)
            connection.request(
                method,
                "/api/v1" + path,
                json.dumps(body),
                {"Authorization": f"Bearer {token}", "Idempotency-Key": "job-1"},
            )
            connection.getresponse().read()

    def facts():
        users = {user["name"]: user["roles"] for user in cluster.must("user", "list")["users"]}
        return cluster.must("merge", "status", "tax")["state"], users.get("guest"), sorted(users["dan"])

    send_all()
    expect(facts(), ("approved", ["administrator"], ["application", "developer"]), "after the first requests")
    cluster.sql("tax", "ALTER TABLE invoices DROP COLUMN cents")
    cluster.must("merge", "request", "tax")
    cluster.must("user", "remove", "guest")
    cluster.must("user", "roles", "dan", "--role", "developer")
    if not CONTROL:
        send_all()

    expect(
        facts(),
        ("requested", None, ["developer"]),
        "the new merge's state, the removed user's roles, and the demoted user's roles",
    )


run(main)
