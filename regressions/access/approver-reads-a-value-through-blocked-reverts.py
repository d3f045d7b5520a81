"""An approver, who may run no SQL, can work out a row's value from how many rows block a revert's fill, and nothing is audited.

Trigger: a merge dropped a NOT NULL column, and two rows were inserted since. Each fill fits one row only if its value is high enough.
Right: the answers do not give the value, or such a fill is refused. The control's fills do not read the column.

Status: fixed
"""
from lib import CONTROL, Bug, Cluster, run

GRADE = 45


def main():
    cluster = Cluster(memory="512MB")
    cluster.sql("production", "CREATE TABLE staff (id int PRIMARY KEY, grade int, old int NOT NULL)")
    approver = {"ANABRANCH_TOKEN": cluster.must("user", "add", "ana", "--role", "approver")["token"]}
    cluster.branch("b", "ALTER TABLE staff DROP old")
    cluster.merge("b")
    cluster.sql("production", f"INSERT INTO staff VALUES (1, {GRADE}), (2, 0)")
    audit, found = cluster.must("audit"), 0
    for bit in 32, 16, 8, 4, 2, 1:
        fill = f"old = CASE WHEN id = 1 AND {'id' if CONTROL else 'grade'} >= {found + bit} THEN 0 END"
        code, answer = cluster.cli("merge", "revert", "b", "--fill", fill, env=approver)
        found += bit if code == 3 and len(answer.get("misfits", [])) == 1 else 0
    if found == GRADE:
        raise Bug(
            f"six blocked reverts gave the grade {found}; the audit log is unchanged: {cluster.must('audit') == audit}"
        )


run(main)
