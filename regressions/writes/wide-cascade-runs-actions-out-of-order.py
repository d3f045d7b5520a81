"""Promise: foreign keys work as in PostgreSQL, with all five actions.

Trigger: deleting an account cascades to 40,000 invoices, and from them to payments and refunds. A refund of the last
invoice names a payment of the first, ON DELETE SET NULL. PostgreSQL deletes the refund before that action's turn.
Right: the delete succeeds, and no refund is left. The control has 20,000 invoices.

Status: fixed
"""

import psycopg2

from lib import CONTROL, Bug, Cluster, Postgres, rows, run

LAST = 20000 if CONTROL else 40000
SETUP = f"""
CREATE TABLE accounts# (id int PRIMARY KEY);
CREATE TABLE invoices# (account int REFERENCES accounts# ON DELETE CASCADE, id int, PRIMARY KEY (account, id));
CREATE TABLE payments# (account int, id int, invoice int, PRIMARY KEY (account, id),
  FOREIGN KEY (account, invoice) REFERENCES invoices# ON DELETE CASCADE);
CREATE TABLE refunds# (account int, id int PRIMARY KEY, invoice int, payment int RULE,
  FOREIGN KEY (account, invoice) REFERENCES invoices# ON DELETE CASCADE,
  FOREIGN KEY (account, payment) REFERENCES payments# ON DELETE SET NULL);
CREATE INDEX ON payments# (account, invoice);
CREATE INDEX ON refunds# (account, invoice);
CREATE INDEX ON refunds# (account, payment);
INSERT INTO accounts# VALUES (1);
INSERT INTO invoices# SELECT 1, n FROM generate_series(1, {LAST}) n;
INSERT INTO payments# VALUES (1, 1, 1);
INSERT INTO refunds# VALUES (1, 1, {LAST}, 1)
"""


def outcome(client, number, rule):
    rows(client, *SETUP.replace("#", str(number)).replace("RULE", rule).split(";"))
    try:
        return rows(client, f"DELETE FROM accounts{number} WHERE id = 1", f"SELECT * FROM refunds{number}")
    except psycopg2.Error as error:
        return error.pgcode


def main():
    got, right = (
        [outcome(client, number, rule) for number, rule in enumerate(["", "CHECK (payment IS NOT NULL OR id < 0)"])]
        for client in (Cluster(shards=1).connect(), Postgres().connect())
    )
    if got != right:
        raise Bug(f"refunds left, without and with a check: {got}, right is {right}")


run(main)
