"""Promise: once a branch is merged and recorded, nothing is pending.

Trigger: production's history lists V4, and then the row of type DELETE with which `flyway repair` strikes it out, as
after a revert. A branch runs a corrected V4 from a file of the same name, and is merged and recorded.
Right: V4's last row in production says that it has run. In the control the corrected file has another name.

Status: fixed
"""

from lib import CONTROL, Cluster, expect, run


def row(rank, kind, script, checksum):
    return f"INSERT INTO flyway_schema_history VALUES ({rank}, '4', '{kind}', '{script}', {checksum})"


def main():
    cluster = Cluster(shards=1, memory="512MB")
    cluster.sql(
        "production",
        "CREATE TABLE flyway_schema_history"
        " (installed_rank int PRIMARY KEY, version text, type text, script text, checksum int)",
        "CREATE TABLE invoices (id int PRIMARY KEY)",
        row(1, "SQL", "V4__tax.sql", 1),
        row(2, "DELETE", "V4__tax.sql", 1),
    )
    cluster.branch(
        "tax", "ALTER TABLE invoices ADD tax int", row(3, "SQL", f"V4__{'vat' if CONTROL else 'tax'}.sql", 2)
    )
    cluster.merge("tax")
    cluster.must("record-migrations", "tax")
    listed = cluster.sql("production", "SELECT type FROM flyway_schema_history ORDER BY installed_rank")
    expect(listed, [("SQL",), ("DELETE",), ("SQL",)], "production's rows for V4")


run(main)
