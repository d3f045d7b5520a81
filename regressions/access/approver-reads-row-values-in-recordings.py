"""GET /branches/NAME/recordings shows an approver the values of a branch's UPDATE, which every other answer hides.

The control's UPDATE holds no row's value.

Status: fixed
"""
import urllib.error
import urllib.request

from lib import CONTROL, Bug, Cluster, run

SECRET = "ana@example.com"


def main():
    cluster = Cluster()
    cluster.sql(
        "production",
        "CREATE TABLE people (id int PRIMARY KEY, email text)",
        f"INSERT INTO people VALUES (1, '{SECRET}')",
    )
    token = cluster.must("user", "add", "reviewer", "--role", "approver")["token"]
    cluster.branch("fill", "ALTER TABLE people ADD login text")
    # A data migration that reads each row, and writes what it has computed.
    for (email,) in cluster.sql("fill", "SELECT email FROM people"):
        value = "email" if CONTROL else f"'{email}'"
        cluster.sql("fill", f"UPDATE people SET login = {value} WHERE email = {value}")
    cluster.merge("fill")

    shown = []
    for path in "/merges", "/branches/fill/diff", "/branches/fill/merge", "/branches/fill/recordings":
        request = urllib.request.Request(
            f"http://127.0.0.1:{cluster.port + 10}/api/v1{path}", headers={"Authorization": f"Bearer {token}"}
        )
        try:
            answer = urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request).read().decode()
        except urllib.error.HTTPError as refusal:
            assert refusal.code == 403, refusal
            answer = refusal.read().decode()
        if SECRET in answer:
            shown.append(f"{path}: {answer}")
    if shown:
        raise Bug("a user who may run no SQL is shown a row's value by " + "\n".join(shown))


run(main)
