"""After production and the catalog are put back without the branch cluster, that keeps its users, and no branch can be made.

Promise (access-control.md, Secrets): a removal reaches live shards. (operating.md): after a loss, dropping every branch lets the next one start.
Trigger: a cold copy of production and the catalog; then two more users and a branch; then the copy is put back.
Right: a user who is removed afterwards cannot log in to a branch, nor can one that the catalog does not know. `branch list` has the
later branch, and once that is dropped a new one has production's rows. The control puts the branch cluster back too.

Status: fixed
"""

import json
import shutil
import signal
import time
import urllib.request

import psycopg2

from lib import Bug, CONTROL, Cluster, PORT, expect, run

COPIED = ("catalog-1", "production-1") + (("branch-1",) if CONTROL else ())


def url_for(token, branch):
    request = urllib.request.Request(
        f"http://127.0.0.1:{PORT + 10}/api/v1/databases/{branch}/url", headers={"Authorization": f"Bearer {token}"}
    )
    return json.load(urllib.request.urlopen(request))["url"]


def is_let_in(url):
    try:
        psycopg2.connect(url).close()
    except psycopg2.OperationalError as error:
        return "password authentication failed" not in str(error)
    return True


def stop(cluster):
    for node in COPIED:
        cluster.kill(node, signal.SIGTERM)


def main():
    cluster = Cluster(memory="512MB")
    cluster.sql("production", "CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t VALUES (1)")
    tokens = {"ana": cluster.must("user", "add", "ana", "--role", "developer")["token"]}
    stop(cluster)
    for node in COPIED:
        shutil.copytree(cluster.data(node), f"{cluster.dir}/copy-{node}")
    cluster.must("up")
    for user in ("bob", "eve"):
        tokens[user] = cluster.must("user", "add", user, "--role", "developer")["token"]
    cluster.branch("gone")
    cluster.must("branch", "drop", "gone")
    cluster.branch("later", "INSERT INTO t VALUES (100)", "ALTER TABLE t ADD x int")
    urls = {user: url_for(token, "later") for user, token in tokens.items()}
    cluster.sql("production", "INSERT INTO t VALUES (2)")

    stop(cluster)
    for node in COPIED:
        shutil.rmtree(cluster.data(node))
        shutil.copytree(f"{cluster.dir}/copy-{node}", cluster.data(node))
    cluster.must("up")
    cluster.must("user", "remove", "ana")
    time.sleep(5)
    found = [f"{user} logs in" for user, url in urls.items() if is_let_in(url)]
    listed = [branch["name"] for branch in cluster.must("branch", "list")["branches"]]
    if not CONTROL and "later" not in listed:
        found.append("the later branch is not listed")
    for name in listed:
        cluster.must("branch", "drop", name)
    code, answer = cluster.cli("branch", "create", "later", timeout=90)
    if code:
        found.append(f"with no branch listed, branch create says: {answer['message']}")
    if found:
        raise Bug("; ".join(found))
    expect(cluster.sql("later", "SELECT * FROM t"), [(1,)], "the new branch's rows")


run(main)
