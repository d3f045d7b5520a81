"""A migration's UPDATE merges unchecked, and stores orphans, once production has replaced the column's foreign key.

The new key has the old one's name and is NOT VALID, which is the usual first step to give a key another action.

Status: fixed
"""
from lib import CONTROL, Cluster, expect, run


def main():
    cluster = Cluster()
    cluster.sql(
        "production",
        "CREATE TABLE plans (account int, id int, PRIMARY KEY (account, id))",
        """CREATE TABLE charges (account int, id int, plan int, PRIMARY KEY (account, id),
           CONSTRAINT has_plan FOREIGN KEY (account, plan) REFERENCES plans)""",
        "INSERT INTO plans VALUES (1, 1)",
        "INSERT INTO charges VALUES (1, 1, NULL)",
    )
    cluster.branch("fill", "SET anabranch.migration = on", "UPDATE charges SET plan = 1 WHERE plan IS NULL")
    cluster.branch(
        "cascade",
        f"""ALTER TABLE charges DROP CONSTRAINT has_plan, ADD CONSTRAINT has_plan{'_2' if CONTROL else ''}
            FOREIGN KEY (account, plan) REFERENCES plans ON DELETE CASCADE NOT VALID""",
    )
    cluster.merge("cascade")
    cluster.sql("production", "INSERT INTO charges VALUES (2, 2, NULL)")
    if cluster.cli("merge", "request", "fill")[0] == 0:
        cluster.must("merge", "approve", "fill")
        cluster.cli("merge", "apply", "fill")
    orphans = """SELECT * FROM charges c WHERE plan IS NOT NULL
                 AND NOT EXISTS (SELECT FROM plans WHERE account = c.account AND id = c.plan)"""
    expect(cluster.sql("production", orphans), [], "the orphans that the merge wrote")


run(main)
