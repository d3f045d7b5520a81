"""A migration of rows is recorded as run though production never gets its rows, if the tool updates its one row of history.

Trigger: version 2 adds a column and is requested. Version 3 then updates rows, and is requested too. Each command is told the table's name.
Right: a command exits 3, or production has the rows of the version that it lists. In the control the history gains a row for each version.

Status: fixed
"""
from lib import CONTROL, Bug, Cluster, run


def note(version):
    return (
        f"INSERT INTO versions VALUES ({version}, {version})" if CONTROL else f"UPDATE versions SET version = {version}"
    )


def main():
    cluster = Cluster(memory="512MB")
    cluster.sql(
        "production",
        "CREATE TABLE versions (id int PRIMARY KEY, version int)",
        "INSERT INTO versions VALUES (1, 1)",
        "CREATE TABLE t (id int PRIMARY KEY, amount int)",
        "INSERT INTO t VALUES (1, 7)",
    )
    request = ("merge", "request", "b", "--history-table", "versions")
    cluster.branch("b", "ALTER TABLE t ADD memo text", note(2))
    cluster.must(*request)
    cluster.sql("b", "UPDATE t SET amount = amount * 100", note(3))
    for words in (
        request,
        ("merge", "approve", "b"),
        ("merge", "apply", "b"),
        ("record-migrations", "b", "--table", "versions"),
    ):
        if cluster.cli(*words)[0] == 3:
            break
    if cluster.sql("production", "SELECT (SELECT max(version) FROM versions), amount FROM t") == [(3, 7)]:
        raise Bug("production lists version 3, and its amount is 7, where that version makes it 700")


run(main)
