"""Promise: record-migrations can be repeated, and does not delete what other branches have recorded.

Trigger: a later branch widens the history's column for a long name, and is merged and recorded. The earlier branch is then
recorded again. Production's row is a misfit there, so it looks deleted.
Right: production lists both migrations. Here the later one is deleted, and will run twice. In the control the name is short.

Status: fixed
"""

from lib import CONTROL, Cluster, expect, run


def main():
    cluster = Cluster()
    cluster.sql(
        "production",
        "CREATE TABLE pgmigrations (id serial PRIMARY KEY, name varchar(32))",
        "CREATE TABLE invoices (id int PRIMARY KEY)",
    )
    later = "2_cents" if CONTROL else "2_store_the_prices_of_invoices_in_cents"
    cluster.branch("tax", "ALTER TABLE invoices ADD tax int", "INSERT INTO pgmigrations (name) VALUES ('1_tax')")
    cluster.merge("tax")
    cluster.must("record-migrations", "tax")
    cluster.branch(
        "cents", "ALTER TABLE pgmigrations ALTER name TYPE text", f"INSERT INTO pgmigrations (name) VALUES ('{later}')"
    )
    cluster.merge("cents")
    cluster.must("record-migrations", "cents")
    print(cluster.cli("record-migrations", "tax"))
    history = cluster.sql("production", "SELECT name FROM pgmigrations ORDER BY name")
    expect(history, [("1_tax",), (later,)], "production's history")


run(main)
