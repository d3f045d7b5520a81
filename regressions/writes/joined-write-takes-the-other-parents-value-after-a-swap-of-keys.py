"""A joined write follows a changed row, and tests it again beside the rows that it was joined with.

One transaction exchanges the positions of two lists, and their items follow by ON UPDATE CASCADE. Meanwhile
`UPDATE items SET owner = lists.owner FROM lists` waits for it. PostgreSQL changes no item, and a statement that
started again would give each its list's owner. Anabranch gives each item the owner of the other list.
With `control` the transaction ends first.

Status: fixed
"""
import time
from concurrent.futures import ThreadPoolExecutor

from lib import CONTROL, Bug, Cluster, Postgres, rows, run


def play(database):
    other, client = database.connect(), database.connect()
    rows(
        other,
        "CREATE TABLE lists (board int, place int, owner text, PRIMARY KEY (board, place))",
        "CREATE TABLE items (board int, place int, n int, name text, owner text, PRIMARY KEY (board, place, n),"
        " FOREIGN KEY (board, place) REFERENCES lists ON UPDATE CASCADE)",
        "INSERT INTO lists VALUES (7, 1, 'ann'), (7, 2, 'bob')",
        "INSERT INTO items VALUES (7, 1, 1, 'of ann'), (7, 2, 1, 'of bob')",
        "BEGIN",
        *(f"UPDATE lists SET place = {new} WHERE board = 7 AND place = {old}" for old, new in ((1, 9), (2, 1), (9, 2))),
    )
    if CONTROL:
        rows(other, "COMMIT")
    with ThreadPoolExecutor() as pool:
        fill = "UPDATE items i SET owner = l.owner FROM lists l WHERE (l.board, l.place) = (i.board, i.place)"
        answer = pool.submit(rows, client, fill)
        if not CONTROL:
            time.sleep(3)
            rows(other, "COMMIT")
        answer.result()
    return rows(other, "SELECT name, owner FROM items ORDER BY name")


def main():
    got, right = play(Cluster()), [play(Postgres()), [("of ann", "ann"), ("of bob", "bob")]]
    if got not in right:
        raise Bug(f"the items are {got}, right is {right[0]} or {right[1]}")


run(main)
