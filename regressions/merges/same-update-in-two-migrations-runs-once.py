"""Two branches side by side each run a migration of their own, with the same UPDATE. Both are merged and recorded, and it has run once.
The control makes the second branch after the first merge, where the request is refused as a repeat.

Status: fixed
"""
from lib import CONTROL, Cluster, expect, run


def main():
    cluster = Cluster()
    cluster.sql(
        "production",
        "CREATE TABLE schema_migrations (version text PRIMARY KEY)",
        "CREATE TABLE rates (id int PRIMARY KEY, price int)",
        "INSERT INTO rates VALUES (1, 100)",
    )

    def review(name):
        cluster.branch(
            name,
            "SET anabranch.migration = on",
            "UPDATE rates SET price = price + 5",
            f"INSERT INTO schema_migrations VALUES ('{name}')",
        )
        cluster.cli("merge", "request", name)
        cluster.cli("merge", "approve", name)

    def release(name):
        if cluster.cli("merge", "apply", name)[0] == 0:
            cluster.cli("record-migrations", name)

    review("fuel_surcharge")
    if not CONTROL:
        review("toll_surcharge")
    release("fuel_surcharge")
    if CONTROL:
        review("toll_surcharge")
    release("toll_surcharge")
    listed = cluster.sql("production", "SELECT version FROM schema_migrations ORDER BY 1")
    assert listed
    expect(
        cluster.sql("production", "SELECT price FROM rates"),
        [(100 + 5 * len(listed),)],
        f"the price, with {listed} listed as run",
    )


run(main)
