"""A merge or a revert silently makes a column draw from another sequence, which gives its numbers a second time.

A branch retires a sequence under another name (or drops it), and creates a new one under the old name. Meanwhile
production begins to draw from the old one. That must be a conflict, or the column must stay with its sequence.

Status: fixed
"""
from lib import CONTROL, Bug, Cluster, run


def main():
    cluster, wrong = Cluster(), []

    def use(name):
        cluster.sql(
            "production",
            f"CREATE TABLE {name}_notes (id int PRIMARY KEY, number bigint DEFAULT nextval('{name}'))",
            f"INSERT INTO {name}_notes (id) VALUES (1), (2), (3)",
        )

    def judge(name, what):
        cluster.sql("production", f"INSERT INTO {name}_notes (id) VALUES (4), (5), (6)")
        numbers = [n for (n,) in cluster.sql("production", f"SELECT number FROM {name}_notes ORDER BY id")]
        print(f"{what}: {numbers}")
        if len(set(numbers)) < 6:
            wrong.append(what)

    for name, retire in (("renamed", "ALTER SEQUENCE renamed RENAME TO retired"), ("dropped", "DROP SEQUENCE dropped")):
        cluster.sql("production", f"CREATE SEQUENCE {name}")
        cluster.branch(name, retire, f"CREATE SEQUENCE {name}{'_next' if CONTROL else ''}")
        use(name)
        if cluster.cli("merge", "request", name)[0] == 0:
            cluster.must("merge", "approve", name)
            cluster.cli("merge", "apply", name)
        judge(name, f"the merge of a {name} sequence")

    # The same at a revert: a later table draws from the sequence that the revert takes away.
    cluster.sql("production", "CREATE SEQUENCE undone")
    fresh = "undone_next" if CONTROL else "undone"
    cluster.branch("undone", "ALTER SEQUENCE undone RENAME TO undone_old", f"CREATE SEQUENCE {fresh}")
    cluster.merge("undone")
    use(fresh)
    cluster.cli("merge", "revert", "undone")
    judge(fresh, "the revert")
    if wrong:
        raise Bug(f"numbers were given twice after {', '.join(wrong)}")


run(main)
