"""A migration on a new branch of the current production merges. Only a stacked one that cancels a shared one is refused.

Each case has one branch at a time, and each is merged and recorded before the next is created. Nothing is stacked.
1. A release has two migrations. The second is rolled back, mended, and run again.
2. A release has a versioned script and a repeatable one of Flyway's. Later only the repeatable one changes.
3. A release has two Alembic revisions, each in its transaction. Later comes `downgrade -1`.
The last request is refused with "Run the migrations on a new branch", which is where they ran. 0.4.0 merges all three.
In the control each migration of the first release has a merge of its own.

Status: fixed
"""
from lib import CONTROL, Cluster, expect, run

UP = "; INSERT INTO schema_migrations VALUES ('%d')"
FLYWAY = "; INSERT INTO flyway_schema_history VALUES (%d, %s, '%s', %d, true)"
HEAD = "; UPDATE alembic_version SET version_num = '%s' WHERE version_num = '%s'"
CASES = {
    "again": [
        "ALTER TABLE t ADD a int" + UP % 1,
        "ALTER TABLE t ADD b int" + UP % 2,
        "ALTER TABLE t DROP b; DELETE FROM schema_migrations WHERE version = '2'",
        "ALTER TABLE t ADD b bigint" + UP % 2,
    ],
    "repeatable": [
        "ALTER TABLE t ADD c int" + FLYWAY % (1, "'1'", "V1__c.sql", 1),
        "CREATE OR REPLACE VIEW v AS SELECT id FROM t" + FLYWAY % (2, "NULL", "R__v.sql", 1),
        "CREATE OR REPLACE VIEW v AS SELECT id, c FROM t" + FLYWAY % (3, "NULL", "R__v.sql", 2),
    ],
    "downgrade": [
        "ALTER TABLE t ADD d int" + HEAD % ("r1", "r0"),
        "ALTER TABLE t ADD e int" + HEAD % ("r2", "r1"),
        "ALTER TABLE t DROP e" + HEAD % ("r1", "r2"),
    ],
}


def main():
    cluster = Cluster()
    cluster.sql(
        "production",
        "CREATE TABLE schema_migrations (version text PRIMARY KEY)",
        "CREATE TABLE flyway_schema_history"
        " (installed_rank int PRIMARY KEY, version text, script text, checksum int, success bool)",
        "CREATE TABLE alembic_version (version_num varchar(32) PRIMARY KEY)",
        "INSERT INTO alembic_version VALUES ('r0')",
        "CREATE TABLE t (id int PRIMARY KEY)",
    )
    refused = []
    for case, migrations in CASES.items():
        together = 1 if CONTROL else 2
        releases = [migrations[:together]] + [[migration] for migration in migrations[together:]]
        for number, release in enumerate(releases):
            name = f"{case}{number}"
            cluster.branch(name, "SET anabranch.migration = on", *release)
            code, answer = cluster.cli("merge", "request", name)
            if code:
                assert code == 3 and release is releases[-1], answer
                print(answer["message"])
                refused.append(case)
            else:
                cluster.must("merge", "approve", name), cluster.must("merge", "apply", name)
                cluster.must("record-migrations", name)
            cluster.must("branch", "drop", name)
    expect(refused, [], "the cases whose last request is refused")


run(main)
