"""For up to a minute after production's shards are put back from older copies, a removed user logs in and writes.

Promise (access-control.md, Secrets): a removal or a new token ends the old passwords on live shards.
Trigger: production is copied, a user is removed, and the copy is put back. No schema has changed, the catalog runs
throughout and knows of the removal, and `status` says that all is up. (Users added since cannot log in for as long.)
Cause: `UserPublisher.run` posts again only after REFRESH, a minute. `StalenessCheck.look` reads each shard's
`noticeVersion` every 2 s, but does nothing about one that is behind.
Right: within a few seconds of the shards' return the password is refused.
The control restarts the node on its own folder.

Status: fixed
"""

import json
import shutil
import signal
import time
import urllib.request

import psycopg2

from lib import Bug, CONTROL, Cluster, PORT, rows, run

NODE = "production-1"


def main():
    cluster = Cluster(memory="512MB")
    cluster.sql("production", "CREATE TABLE t (id int PRIMARY KEY)")
    token = cluster.must("user", "add", "eve", "--role", "application")["token"]
    request = urllib.request.Request(
        f"http://127.0.0.1:{PORT + 10}/api/v1/databases/production/url", headers={"Authorization": f"Bearer {token}"}
    )
    url = json.load(urllib.request.urlopen(request))["url"]
    cluster.kill(NODE, signal.SIGTERM)
    shutil.copytree(cluster.data(NODE), f"{cluster.dir}/copy")
    cluster.start(NODE)
    cluster.all_up()
    cluster.must("user", "remove", "eve")

    cluster.kill(NODE, signal.SIGTERM)
    if not CONTROL:
        shutil.rmtree(cluster.data(NODE))
        shutil.copytree(f"{cluster.dir}/copy", cluster.data(NODE))
    cluster.start(NODE)
    cluster.all_up()
    time.sleep(12)
    try:
        connection = psycopg2.connect(url)
    except psycopg2.OperationalError as error:
        if "password authentication failed" not in str(error):
            raise
        return
    rows(connection, "INSERT INTO t VALUES (1)", "COMMIT")
    raise Bug("12 s after all nodes were up, the removed user logged in and wrote to production")


run(main)
