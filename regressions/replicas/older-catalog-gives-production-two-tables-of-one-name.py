"""A catalog that is older than production is not noticed: its DDL gives production two tables of one name, or never returns.

Promise: `status` tells the truth, and a schema change that does not fit production's present schema is refused.
Trigger: the catalog's folder is restored from a copy that is one CREATE TABLE old, and an application then runs its usual
CREATE TABLE IF NOT EXISTS a few times. Production's disks are untouched.
Right: production has one table `payments`, and each statement returns. The catalog may refuse to start, or refuse DDL.
The control puts back a copy of the catalog's present folder.

Status: fixed
"""

import shutil
import signal
import subprocess

from lib import CONTROL, Cluster, expect, run


DDL = "CREATE TABLE IF NOT EXISTS payments (id int PRIMARY KEY, memo text)"


def attempt(cluster, statement):
    try:
        done = subprocess.run(
            ["psql", "-X", cluster.url(), "-c", statement], capture_output=True, text=True, timeout=30
        )
        return (done.stdout + done.stderr).strip()
    except subprocess.TimeoutExpired:
        return "no answer"


def copy_catalog(cluster):
    cluster.kill("catalog-1", signal.SIGTERM)
    shutil.copytree(cluster.data("catalog-1"), f"{cluster.dir}/backup")
    cluster.must("up")


def main():
    cluster = Cluster(memory="512MB")
    cluster.sql("production", "CREATE TABLE invoices (id int PRIMARY KEY)")
    if not CONTROL:
        copy_catalog(cluster)
    cluster.sql("production", DDL, "INSERT INTO payments SELECT i, 'paid' FROM generate_series(1, 100) i")
    if CONTROL:
        copy_catalog(cluster)

    cluster.kill("catalog-1", signal.SIGTERM)
    shutil.rmtree(cluster.data("catalog-1"))
    shutil.copytree(f"{cluster.dir}/backup", cluster.data("catalog-1"))
    if cluster.cli("up")[0]:
        return
    answers = [
        attempt(cluster, s) for s in ("CREATE TABLE carriers (id int PRIMARY KEY, a int, b int, c int)", DDL, DDL)
    ]
    print(answers)
    named = cluster.sql("production", "SELECT count(*) FROM information_schema.tables WHERE table_name = 'payments'")[
        0
    ][0]
    expect(
        {"tables named payments": named, "hung": answers.count("no answer")},
        {"tables named payments": 1, "hung": 0},
        "production",
    )


run(main)
