"""A backfill whose subquery reads its own table deletes rows that the statement does not match, and stores wrong values.

Trigger: "delete the oldest day" and "count from the lowest", each as a backfill. Nobody else writes.
Right: the rows that the same statement leaves when it is tried on a branch, or a refusal that changes nothing.
The control has the subquery's value as a constant.

Status: fixed
"""
from lib import CONTROL, Bug, Cluster, run

CASES = {
    "events": "DELETE FROM events WHERE day = {}",
    "readings": "UPDATE readings SET day = day - {}",
}


def main():
    cluster, wrong = Cluster(shards=1, memory="512MB"), []
    for table, text in CASES.items():
        statement = text.format(100 if CONTROL else f"(SELECT min(day) FROM {table})")
        summary = f"SELECT count(*), min(day), max(day) FROM {table}"
        before = cluster.sql(
            "production",
            f"CREATE TABLE {table} (id int PRIMARY KEY, day int)",
            f"INSERT INTO {table} SELECT n, 100 + n / 100 FROM generate_series(0, 9999) n",
            summary,
        )
        cluster.branch(table, statement)
        right = cluster.sql(table, summary)
        code, answer = cluster.cli("backfill", statement)
        got = cluster.sql("production", summary)
        if got != (before if code else right):
            wrong.append(f"{statement} exited {code} and left (count, min, max) {got}, right is {right}")
    if wrong:
        raise Bug("; ".join(wrong))


run(main)
