"""A revert that exits 0 leaves wrong values in production, in two ways.

Promises (docs/reverting.md): a revert keeps the writes made since. A row inserted since gets a dropped column's
default. A rewritten column gets its old value only where it still has what the merge gave it. A value that was written
to an added column blocks the revert, unless --discard-new-data is given.

1. A dropped column has DEFAULT gen_random_uuid(). After the merge a row is inserted, its key is changed, and another
   row is inserted under the first key. Right: the two rows get different UUIDs, or the revert is blocked.
2. The merge turns 30 into interval '30 days', and adds a column with that default. A client sets both to '1 month',
   which is another due date. Right: the revert is blocked, as it is for '2 months'.

The control inserts under a new key, and writes '2 months'.

Status: fixed
"""

from lib import Bug, CONTROL, Cluster, run


def main():
    cluster = Cluster()
    cluster.sql(
        "production",
        "CREATE TABLE links (id int PRIMARY KEY, token uuid NOT NULL DEFAULT gen_random_uuid())",
        "CREATE TABLE terms (id int PRIMARY KEY, due int)",
        "INSERT INTO terms VALUES (1, 30)",
        "INSERT INTO links (id) VALUES (1)",
    )
    wrong = []

    cluster.branch("tokens", "ALTER TABLE links DROP token")
    cluster.merge("tokens")
    cluster.sql(
        "production",
        "INSERT INTO links VALUES (5)",
        "UPDATE links SET id = 6 WHERE id = 5",
        f"INSERT INTO links VALUES ({7 if CONTROL else 5})",
    )
    if cluster.cli("merge", "revert", "tokens")[0] == 0:
        found = cluster.sql("production", "SELECT id, token::text FROM links ORDER BY id")
        if len({token for _, token in found}) != len(found):
            wrong.append(f"two rows have one gen_random_uuid(): {found}")

    cluster.branch(
        "spans",
        "ALTER TABLE terms ALTER due TYPE interval USING due * interval '1 day', "
        "ADD grace interval DEFAULT '30 days'",
    )
    cluster.merge("spans")
    span = "2 months" if CONTROL else "1 month"
    cluster.sql("production", f"UPDATE terms SET due = '{span}', grace = '{span}'")
    if cluster.cli("merge", "revert", "spans")[0] == 0:
        wrong.append(
            f"the acknowledged '{span}' in two columns is gone, with no refusal: "
            f"{cluster.sql('production', 'SELECT * FROM terms')}"
        )
    if wrong:
        raise Bug("; ".join(wrong))


run(main)
