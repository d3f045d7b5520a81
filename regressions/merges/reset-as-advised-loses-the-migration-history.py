"""Promise: once a branch is merged and recorded, nothing is pending.

Trigger: a migration adds a column and fills it with an UPDATE. `merge request` refuses the backfill, and offers
`anabranch branch reset`. That also discards the tool's history row. The merge and record-migrations then both succeed.
Right: the migration is recorded, or some step fails or says that the history is lost.
The control takes the refusal's other way out, --without-rows.

Status: fixed
"""

import json
import subprocess

from lib import Bug, CONTROL, Cluster, HOME, run


def main():
    cluster = Cluster()
    cluster.sql(
        "production",
        'CREATE TABLE "SequelizeMeta" (name varchar(255) PRIMARY KEY)',
        "CREATE TABLE invoices (id int PRIMARY KEY, total int)",
        "INSERT INTO invoices VALUES (1, 100)",
    )
    cluster.branch(
        "tax",
        "ALTER TABLE invoices ADD tax int",
        "UPDATE invoices SET tax = 0",
        """INSERT INTO "SequelizeMeta" VALUES ('002-tax.js')""",
    )
    code, refusal = cluster.cli("merge", "request", "tax")
    assert code == 3
    if "branch reset" not in json.dumps(refusal):
        return

    steps = [] if CONTROL else [["branch", "reset", "tax"]]
    steps += [
        ["merge", "request", "tax"] + ["--without-rows"] * CONTROL,
        ["merge", "approve", "tax"],
        ["merge", "apply", "tax"],
        ["record-migrations", "tax"],
    ]
    said = json.dumps(refusal)
    for step in steps:
        done = subprocess.run([f"{HOME}/anabranch", *step, "--dir", cluster.dir], capture_output=True, text=True)
        if done.returncode:
            return
        said += done.stdout + done.stderr

    if not cluster.sql("production", 'SELECT * FROM "SequelizeMeta"') and "history" not in said:
        raise Bug(f"production has the column and an empty history; record-migrations said {done.stdout.strip()!r}")


run(main)
