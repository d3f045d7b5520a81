"""An approval, and its revision, stay the same when the diff grows by a change of a foreign key.

Two branches share an edit, so once the first has merged, the second's diff leaves it out. The first is then reverted.

Status: fixed
"""
from lib import CONTROL, Bug, Cluster, run

CASCADE = """ALTER TABLE charges DROP CONSTRAINT invoice,
    ADD CONSTRAINT invoice FOREIGN KEY (account, invoice) REFERENCES invoices ON DELETE CASCADE"""


def main():
    cluster = Cluster()
    cluster.sql(
        "production",
        "CREATE TABLE invoices (account int, id int, PRIMARY KEY (account, id))",
        """CREATE TABLE charges (account int, id int, invoice int, PRIMARY KEY (account, id),
           CONSTRAINT invoice FOREIGN KEY (account, invoice) REFERENCES invoices)""",
        "INSERT INTO invoices VALUES (1, 1)",
        "INSERT INTO charges VALUES (1, 1, 1)",
    )
    shared = "ALTER TABLE charges ADD CHECK (invoice > 0)" if CONTROL else CASCADE
    cluster.branch("first", shared)
    cluster.branch("second", shared, "CREATE TABLE notes (id int PRIMARY KEY)")
    cluster.merge("first")
    shown = cluster.must("merge", "request", "second")
    assert [change["object"] for change in shown["changes"]] == ["table notes"], shown
    cluster.must("merge", "approve", "second", "--revision", str(shown["revision"]))
    cluster.must("merge", "revert", "first")
    status = cluster.must("merge", "status", "second")
    code, _ = cluster.cli("merge", "apply", "second")
    if code == 0 and len(status["changes"]) > 1:
        cluster.sql("production", "DELETE FROM invoices")
        raise Bug(
            f"the approver saw only CREATE TABLE notes. The merge stayed {status['state']},"
            f" {'kept its' if status['revision'] == shown['revision'] else 'with another'} revision, and brought"
            f" ON DELETE CASCADE: deleting the invoice left {cluster.sql('production', 'SELECT * FROM charges')}"
        )


run(main)
