"""Promise: in examples/pull-request.sh an approval never covers a later push, and `merge approve --revision` "approves
exactly that diff".

Trigger: a reviewer reads the diff of pr-7 (ADD COLUMN, revision 1). Before they approve, a push replaces the migration by a
DROP COLUMN. The script makes pr-7 afresh, and its revisions count from the start again. The reviewer approves the revision
that they read, which is also all that the console sends.
Right: the approval is refused, and `merge` exits 3. The control leaves the second push out.

Status: fixed
"""

import json
import os
import subprocess

from lib import Bug, CONTROL, Cluster, HOME, PORT, expect, run


def main():
    cluster = Cluster()
    cluster.sql(
        "production", "CREATE TABLE invoices (id int PRIMARY KEY, total int)", "INSERT INTO invoices VALUES (1, 100)"
    )
    cluster.branch("keep")

    def login(name, role):
        token = cluster.must("user", "add", name, "--role", role)["token"]
        return {
            **os.environ,
            "PATH": f"{HOME}:{os.environ['PATH']}",
            "ANABRANCH_TOKEN": token,
            "ANABRANCH_SERVER": f"http://127.0.0.1:{PORT + 10}",
        }

    def do(user, *words):
        return subprocess.run(words, env=user, capture_output=True, text=True)

    def push(migration):
        done = do(
            ci,
            f"{HOME}/examples/pull-request.sh",
            "test",
            "7",
            "sh",
            "-c",
            f'psql "${{DATABASE_URL:?}}" -c "{migration}"',
        )
        assert done.returncode == 0, done.stderr

    ci, reviewer = login("ci", "developer"), login("rita", "approver")
    push("ALTER TABLE invoices ADD note text")
    reviewed = json.loads(do(reviewer, "anabranch", "diff", "pr-7", "--json").stdout)
    if not CONTROL:
        push("ALTER TABLE invoices DROP total")
    approval = do(reviewer, "anabranch", "merge", "approve", "pr-7", "--revision", str(reviewed["revision"]))
    merged = do(ci, f"{HOME}/examples/pull-request.sh", "merge", "7")

    columns = [
        name
        for name, in cluster.sql(
            "production", "SELECT column_name FROM information_schema.columns WHERE table_name = 'invoices' ORDER BY 1"
        )
    ]
    if "total" not in columns:
        raise Bug(
            f"the reviewer read {[change['sql'] for change in reviewed['changes']]} as revision {reviewed['revision']}; "
            f"approving it exited {approval.returncode}, merge exited {merged.returncode}, and production has only {columns}"
        )
    if CONTROL:
        expect(columns, ["id", "note", "total"], "production's columns")


run(main)
