"""Production gets no masked value.

Trigger: a migration reads a masked column on one connection, and on another inserts the value as a seed row.
Right: production gets the real value, or no row. With `control` the column has no mask.

Status: fixed
"""

import psycopg2

from lib import CONTROL, Cluster, expect, run


def main():
    cluster = Cluster(shards=1, memory="512MB")
    cluster.sql(
        "production", "CREATE TABLE users (id int PRIMARY KEY, mail text)", "INSERT INTO users VALUES (1, 'a@b.test')"
    )
    if not CONTROL:
        cluster.must("mask", "set", "users.mail", "--as", "email")
    cluster.branch("split", "CREATE TABLE contacts (id int PRIMARY KEY, mail text)")
    try:
        mail = cluster.sql("split", "SET anabranch.migration = on", "SELECT mail FROM users")[0][0]
        cluster.sql("split", "SET anabranch.migration = on", f"INSERT INTO contacts VALUES (1, '{mail}')")
    except psycopg2.errors.FeatureNotSupported:
        pass
    cluster.merge("split")
    expect(cluster.sql("production", "SELECT mail FROM contacts WHERE mail <> 'a@b.test'"), [], "made-up addresses")


run(main)
