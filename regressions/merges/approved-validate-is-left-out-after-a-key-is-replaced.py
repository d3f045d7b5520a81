"""A merge applies all its edits or reports a conflict, and a drop conflicts with a change to what it drops.

A branch validates a NOT VALID foreign key and adds a column, and is approved. Another merge replaces the key by one
of the same name with ON DELETE CASCADE, also NOT VALID. The first merge then exits 0 with the column alone: the key
is not validated, and nothing says so. In the control the other merge leaves the key alone.

Status: fixed
"""
from lib import CONTROL, Bug, Cluster, run

KEY = "ALTER TABLE charges ADD CONSTRAINT of_invoice FOREIGN KEY (id) REFERENCES invoices"


def main():
    cluster = Cluster()
    cluster.sql(
        "production",
        "CREATE TABLE invoices (id int PRIMARY KEY); CREATE TABLE charges (id int PRIMARY KEY)",
        f"{KEY} NOT VALID",
        "INSERT INTO invoices VALUES (1); INSERT INTO charges VALUES (1)",
    )
    cluster.branch("validate", "ALTER TABLE charges VALIDATE CONSTRAINT of_invoice", "ALTER TABLE charges ADD tax int")
    cluster.must("merge", "request", "validate")
    cluster.must("merge", "approve", "validate")
    replace = f"ALTER TABLE charges DROP CONSTRAINT of_invoice; {KEY} ON DELETE CASCADE NOT VALID"
    cluster.branch("other", "ALTER TABLE charges ADD memo text" if CONTROL else replace)
    cluster.merge("other")
    code, answer = cluster.cli("merge", "apply", "validate")
    assert code in (0, 3), answer
    valid = cluster.sql("production", "SELECT convalidated FROM pg_constraint WHERE conname = 'of_invoice'")
    if code == 0 and valid != [(True,)]:
        applied = [change["sql"] for change in answer["changes"]]
        raise Bug(f"the key is still NOT VALID; the merge applied {applied}, with warnings {answer.get('warnings')}")


run(main)
