"""Promise: an approval that names a revision covers that diff and no other. A malformed body is a bad_request.

Trigger: a script sends {"revision": "$REVISION"}, which works, but once with an empty variable (or the word null, from jq). The
branch has been pushed and requested again since the review.
Right: 400 or 409. Here the string counts as no revision, and the later DROP COLUMN is approved. The control sends the reviewed revision.

Status: fixed
"""

import json
import urllib.error
import urllib.request

from lib import CONTROL, PORT, Cluster, expect, run


def main():
    cluster = Cluster()
    cluster.sql("production", "CREATE TABLE invoices (id int PRIMARY KEY, total int)")
    cluster.branch("pr", "ALTER TABLE invoices ADD tax int")
    reviewed = cluster.must("merge", "request", "pr")["revision"]
    cluster.sql("pr", "ALTER TABLE invoices DROP total")
    cluster.must("merge", "request", "pr")
    with open(f"{cluster.dir}/credentials/admin.token") as file:
        token = file.read().strip()
    request = urllib.request.Request(
        f"http://127.0.0.1:{PORT + 10}/api/v1/branches/pr/merge/approve",
        json.dumps({"revision": str(reviewed) if CONTROL else ""}).encode(),
        {"Authorization": f"Bearer {token}"},
    )
    try:
        urllib.request.urlopen(request).close()
    except urllib.error.HTTPError as error:
        print(error.code)
    expect(cluster.must("merge", "status", "pr")["state"], "requested", "the merge that nobody reviewed")


run(main)
