"""The diff shows a migration's UPDATE as it was written, where its words mean something else than the merge does.

Each branch's diff is run on a second branch, in UTC unless a warning names another zone. That must give the rows
that the merge gives production. The control renames no enum value after the UPDATE, and stays in UTC.

Status: fixed
"""
import re

from lib import CONTROL, Bug, Cluster, run

MIGRATION = "SET anabranch.migration = on"
SWAP = [f"ALTER TYPE rights RENAME VALUE '{a}' TO '{b}'" for a, b in (("user", "x"), ("admin", "user"), ("x", "admin"))]


def trigger(*statements):
    return [] if CONTROL else list(statements)


CASES = {
    "swapped": [
        "ALTER TABLE swapped ADD new rights",
        *trigger(*SWAP),
        "UPDATE swapped SET new = 'user'",
        *trigger(*SWAP),
    ],
    "zoned": [
        "ALTER TABLE zoned ADD new timestamptz",
        *trigger("SET TIME ZONE 'America/New_York'"),
        "UPDATE zoned SET new = '2027-05-05 00:00'",
    ],
    "renamed": [
        "ALTER TABLE renamed ADD new text",
        "UPDATE renamed SET new = state::text",
        *trigger("ALTER TYPE state RENAME VALUE 'fresh' TO 'open'"),
    ],
}


def main():
    cluster = Cluster()
    cluster.sql(
        "production", "CREATE TYPE rights AS ENUM ('user', 'admin')", "CREATE TYPE state AS ENUM ('fresh', 'done')"
    )
    wrong = []
    for name, steps in CASES.items():
        cluster.sql(
            "production",
            f"CREATE TABLE {name} (id int PRIMARY KEY, state state)",
            f"INSERT INTO {name} VALUES (1, 'fresh')",
        )
        cluster.branch(name, MIGRATION, *steps)
        diff, read = cluster.must("diff", name), f"SELECT new::text FROM {name}"
        sql = [change["sql"] for change in diff["changes"]]
        zones = [f"SET TIME ZONE '{zone}'" for zone in re.findall("America/New_York", str(diff["warnings"]))]
        cluster.branch(name + "-as-shown", MIGRATION, *zones, *sql)
        shown = cluster.sql(name + "-as-shown", read)
        cluster.merge(name)
        merged = cluster.sql("production", read)
        if merged != shown:
            print(f"{name}: the diff is {sql}, with warnings {diff['warnings']}")
            wrong.append(f"{name}: the diff gives {shown[0][0]!r}, and the merge wrote {merged[0][0]!r}")
    if wrong:
        raise Bug("; ".join(wrong))


run(main)
