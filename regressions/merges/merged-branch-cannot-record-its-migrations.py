"""Two teams merge one after the other. A row from the second team's tests does not fit the first team's NOT NULL, and the second
migration has an UPDATE. Its merge prints no warning, and its history cannot be recorded. The control's test row fits.

Status: fixed
"""
import subprocess

from lib import CONTROL, HOME, Cluster, expect, run


def main():
    cluster, wrong = Cluster(), []
    cluster.sql(
        "production",
        "CREATE TABLE accounts (id int PRIMARY KEY, country text, tier text)",
        "CREATE TABLE invoices (id int PRIMARY KEY, currency text)",
        "CREATE TABLE schema_migrations (version text PRIMARY KEY)",
        "INSERT INTO accounts VALUES (1, 'DE', 'std'), (2, 'US', 'std'); INSERT INTO invoices VALUES (1, 'EUR')",
    )
    for name, migration in (
        ("pr-1", "ALTER TABLE invoices ALTER currency SET NOT NULL"),
        ("pr-2", "UPDATE accounts SET tier = 'gold' WHERE country = 'DE'"),
    ):
        cluster.branch(
            name, "SET anabranch.migration = on", migration, f"INSERT INTO schema_migrations VALUES ('{name}')"
        )
        cluster.must("merge", "request", name)
    cluster.sql("pr-2", "INSERT INTO invoices VALUES (900, %s)" % ("'USD'" if CONTROL else "NULL"))
    for name in ("pr-1", "pr-2"):
        cluster.must("merge", "approve", name)
        done = subprocess.run(
            [f"{HOME}/anabranch", "merge", "apply", name, "--dir", cluster.dir],
            capture_output=True,
            text=True,
            check=True,
        )
        code, answer = cluster.cli("record-migrations", name)
    if (
        "could not take its schema" in str(cluster.must("merge", "status", "pr-2"))
        and "rebase" not in done.stdout + done.stderr
    ):
        wrong.append(f"merge apply printed no warning: {done.stdout!r}")
    if cluster.sql("production", "SELECT count(*) FROM schema_migrations") != [(2,)]:
        wrong.append(
            f"record-migrations exited {code}: {answer['message']}; that rebase exits {cluster.cli('branch', 'rebase', 'pr-2')[0]}"
        )
    expect(wrong, [], "wrong")


run(main)
