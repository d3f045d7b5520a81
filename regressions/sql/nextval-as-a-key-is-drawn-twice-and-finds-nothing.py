"""Promise: a function with an effect is called "once in the WHERE of a table unless it reads a column".

Trigger: its value is compared with the table's key, as when the next coupon or worker is picked.
Right: the row with the value that was drawn. The control writes `id + 0`, so that no key is used.

Status: fixed
"""

from lib import Bug, CONTROL, Cluster, rows, run

KEY = "id + 0" if CONTROL else "id"


def main():
    connection = Cluster().connect()
    rows(
        connection,
        "CREATE SEQUENCE a",
        "CREATE SEQUENCE b",
        "CREATE TABLE coupons (id int PRIMARY KEY, taken boolean)",
        "INSERT INTO coupons SELECT n, false FROM generate_series(1, 100) n",
    )
    wrong = []
    for name, statement in (
        ("a", f"SELECT id FROM coupons WHERE {KEY} = nextval('a')"),
        ("b", f"UPDATE coupons SET taken = true WHERE {KEY} = nextval('b') RETURNING id"),
    ):
        found = rows(connection, statement)
        drawn = rows(connection, f"SELECT currval('{name}')")[0][0]
        if found != [(drawn,)]:
            wrong.append(f"`{statement}` gave {found}, and currval is {drawn}")
    if wrong:
        raise Bug("; ".join(wrong) + "; right is the row that was drawn")


run(main)
