"""Promise: after record-migrations, a tool finds its history as if it had run on production.

Trigger: production has two gateways, and two people take turns to merge and record. Each is sent to another gateway, and each
gateway has its own block of serial values.
Right: the history's ids follow the order of the migrations. TypeORM's `migration:revert` undoes the row with the highest id.
In the control one person records all three.

Status: fixed
"""

import os
import subprocess

from lib import CONTROL, Cluster, HOME, PORT, expect, run


def main():
    cluster = Cluster(gateways=2)
    cluster.sql(
        "production",
        "CREATE TABLE invoices (id int PRIMARY KEY)",
        "INSERT INTO invoices VALUES (1)",
        'CREATE TABLE migrations (id serial PRIMARY KEY, "timestamp" bigint NOT NULL, name varchar NOT NULL)',
    )
    tokens = {
        name: cluster.must("user", "add", name, "--role", "developer,application")["token"] for name in ("ana", "bob")
    }
    for n, person in enumerate(["ana", "ana" if CONTROL else "bob", "ana"], 1):
        cluster.branch(
            f"pr-{n}",
            f"ALTER TABLE invoices ADD c{n} int",
            f"""INSERT INTO migrations ("timestamp", name) VALUES ({n}, 'AddC{n}')""",
        )
        cluster.merge(f"pr-{n}")
        subprocess.run(
            [f"{HOME}/anabranch", "record-migrations", f"pr-{n}", "--server", f"http://127.0.0.1:{PORT + 10}"],
            env={**os.environ, "ANABRANCH_TOKEN": tokens[person]},
            check=True,
            capture_output=True,
        )

    history = cluster.sql("production", "SELECT id, name FROM migrations ORDER BY id")
    expect([name for _, name in history], ["AddC1", "AddC2", "AddC3"], f"the history by id, {history}")


run(main)
