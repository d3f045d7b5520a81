"""A write skips a row that was deleted meanwhile, even if another has its key, and has one instant for all its rows.

One transaction deletes line 1 of an invoice and closes the gap. A joined UPDATE of lines 1 and 2 waits for it.
PostgreSQL then changes no row, and a statement that started again would change both. Anabranch gives the deleted
line's value to the row that took its number, and leaves line 2 alone. A joined DELETE and FOR UPDATE take half too.
With `control` the transaction ends first.

Status: fixed
"""
import time
from concurrent.futures import ThreadPoolExecutor

from lib import CONTROL, Bug, Cluster, Postgres, rows, run

GIVEN = "(VALUES (1, 100), (2, 200)) AS given (line, price)"
MATCH = "WHERE lines.invoice = 7 AND lines.line = given.line"


def play(database, statement, waits):
    other, client = database.connect(), database.connect()
    rows(
        other,
        "CREATE TABLE IF NOT EXISTS lines (invoice int, line int, item text, price int, PRIMARY KEY (invoice, line))",
    )
    rows(other, "DELETE FROM lines", "INSERT INTO lines VALUES (7, 1, 'pen', 1), (7, 2, 'ink', 2), (7, 3, 'desk', 3)")
    rows(other, "BEGIN", "DELETE FROM lines WHERE invoice = 7 AND line = 1")
    for line in (2, 3):
        rows(other, f"UPDATE lines SET line = line - 1 WHERE invoice = 7 AND line = {line}")
    if not waits:
        rows(other, "COMMIT")
    with ThreadPoolExecutor() as pool:
        answer = pool.submit(rows, client, statement)
        if waits:
            time.sleep(3)
            rows(other, "COMMIT")
        return answer.result(), rows(other, "SELECT line, item, price FROM lines ORDER BY line")


def main():
    cluster, postgres, wrong = Cluster(), Postgres(), 0
    for statement in (
        f"UPDATE lines SET price = given.price FROM {GIVEN} {MATCH}",
        f"DELETE FROM lines USING {GIVEN} {MATCH}",
        f"SELECT lines.line, given.price FROM lines, {GIVEN} {MATCH} ORDER BY 1 FOR UPDATE OF lines",
    ):
        got, right = play(cluster, statement, not CONTROL), [
            play(postgres, statement, waits) for waits in (True, False)
        ]
        if got not in right:
            wrong += 1
            print(f"{statement}\n    got {got}\n    right is {right[0]}\n    or {right[1]}")
    if wrong:
        raise Bug(f"{wrong} statements gave the result of no instant")


run(main)
