"""A migration session takes statements that hide a row on which PostgreSQL fails half way, so the merge passes it.

Status: fixed
"""
import psycopg2
from lib import CONTROL, Bug, Cluster, run

CASES = {
    "domain": (
        ["CREATE DOMAIN cents AS int", "CREATE TABLE fees (id int PRIMARY KEY, amount cents)"],
        [
            "ALTER TABLE fees ADD CONSTRAINT positive CHECK (amount > 0)"
            if CONTROL
            else "ALTER DOMAIN cents ADD CONSTRAINT positive CHECK (VALUE > 0)",
            "ALTER TABLE fees ADD checked boolean DEFAULT true",
            f"ALTER {'TABLE fees' if CONTROL else 'DOMAIN cents'} DROP CONSTRAINT positive",
        ],
        "INSERT INTO fees VALUES (1, -5)",
    ),
    "parent": (
        [
            "CREATE TABLE plans (id int PRIMARY KEY)",
            "CREATE TABLE charges (id int PRIMARY KEY, plan int CONSTRAINT has_plan REFERENCES plans)",
            "INSERT INTO plans VALUES (1)",
        ],
        [
            "ALTER TABLE charges ALTER plan TYPE int USING plan + 100"
            if CONTROL
            else "ALTER TABLE plans ALTER id TYPE int USING id + 100",
            "ALTER TABLE charges DROP CONSTRAINT has_plan",
        ],
        "INSERT INTO charges VALUES (1, 1)",
    ),
}


def main():
    cluster, merged = Cluster(shards=1), []
    for name, (setup, migration, late_write) in CASES.items():
        cluster.sql("production", *setup)
        try:
            cluster.branch(name, "SET anabranch.migration = on", *migration)
        except psycopg2.errors.FeatureNotSupported:
            continue
        cluster.sql("production", late_write)
        if all(cluster.cli("merge", step, name)[0] == 0 for step in ("request", "approve", "apply")):
            merged.append(name)
    if merged:
        raise Bug(f"these merged, although a row of production fails their first statement: {merged}")


run(main)
