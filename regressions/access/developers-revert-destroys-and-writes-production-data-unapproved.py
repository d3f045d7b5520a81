"""A developer alone destroys acknowledged production writes, and writes values of their choice, through a revert's options.

Trigger: an approved merge adds a table and drops a column. The application inserts into both tables. The developer, who may run
no SQL on production, reverts with --discard-new-data and --fill. Nobody approves either.
Right: the revert is refused, or waits for an approver. The control gives neither option, and is blocked.

Status: fixed
"""
from lib import CONTROL, Bug, Cluster, run


def main():
    cluster = Cluster(memory="512MB")
    cluster.sql("production", "CREATE TABLE accounts (id int PRIMARY KEY, credit int NOT NULL DEFAULT 0)")
    developer = {"ANABRANCH_TOKEN": cluster.must("user", "add", "dev", "--role", "developer")["token"]}
    assert cluster.must("user", "me", env=developer)["roles"] == ["developer"]
    cluster.must("branch", "create", "b", env=developer)
    cluster.sql("b", "CREATE TABLE payments (id int PRIMARY KEY)", "ALTER TABLE accounts DROP credit")
    cluster.merge("b")
    cluster.sql("production", "INSERT INTO payments SELECT generate_series(1, 100)", "INSERT INTO accounts VALUES (1)")
    options = () if CONTROL else ("--discard-new-data", "--fill", "credit = 1000000")
    code, _ = cluster.cli("merge", "revert", "b", *options, env=developer)
    if not cluster.sql("production", "SELECT 1 FROM pg_tables WHERE tablename = 'payments'"):
        raise Bug(
            f"exit {code}: 100 payments are gone, and accounts holds {cluster.sql('production', 'SELECT * FROM accounts')}"
        )


run(main)
