"""Promise: UPDATE, DELETE and SELECT FOR UPDATE touch the rows that PostgreSQL would.

Trigger: their WHERE calls random(), as in a rollout to 10% of the users or the thinning of a table.
Right: `random() < p` picks about p of the rows. The bounds below are over ten standard deviations wide.
The control picks by a hash of the key.

Status: fixed
"""

import psycopg2

from lib import Bug, CONTROL, Cluster, rows, run


def main():
    db = Cluster(shards=2).connect()
    rows(
        db,
        "CREATE TABLE users (id int PRIMARY KEY, beta boolean)",
        "INSERT INTO users SELECT g, false FROM generate_series(1, 20000) g",
    )
    chance = "(id * 7919 % 1000) / 1000.0" if CONTROL else "random()"
    wrong = []
    for share, statement in [
        (0.1, f"UPDATE users SET beta = true WHERE {chance} < 0.1"),
        (0.5, f"SELECT id FROM users WHERE {chance} < 0.5"),
        (0.5, f"SELECT id FROM users WHERE {chance} < 0.5 FOR UPDATE"),
        (0.5, f"DELETE FROM users WHERE {chance} < 0.5"),
    ]:
        with db.cursor() as cursor:
            try:
                cursor.execute(statement)
            except psycopg2.errors.FeatureNotSupported:
                continue
            if abs(cursor.rowcount - 20000 * share) > 900:
                wrong.append(f"`{statement}` took {cursor.rowcount} of 20000 rows, right is about {20000 * share:.0f}")
    if wrong:
        raise Bug("; ".join(wrong))


run(main)
