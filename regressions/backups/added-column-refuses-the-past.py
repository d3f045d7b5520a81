"""A branch of the past is refused although only a column has been added since.

A row is deleted, and then a column is added whose expression would have failed on it. In the control it fits that row.

Status: fixed
"""
import datetime
import time

from lib import CONTROL, Bug, Cluster, expect, run


def main():
    cluster, wrong = Cluster(shards=1), []
    columns = {"generated": "GENERATED ALWAYS AS (total / items) STORED", "filled": "USING total / items"}
    for name, column in columns.items():
        table, then = f"{name}_orders", [(1, 10, 2), (2, 0, 1 if CONTROL else 0)]
        cluster.sql(
            "production",
            f"CREATE TABLE {table} (id int PRIMARY KEY, total int, items int)",
            f"INSERT INTO {table} VALUES {then[0]}, {then[1]}",
        )
        time.sleep(4)
        before = datetime.datetime.now(datetime.timezone.utc).isoformat()
        time.sleep(0.1)
        cluster.sql("production", f"DELETE FROM {table} WHERE id = 2")
        cluster.branch(name, f"ALTER TABLE {table} ADD price int {column}")
        cluster.merge(name)
        code, answer = cluster.cli("branch", "create", f"before_{name}", "--at", before)
        if code:
            wrong.append(answer["message"])
        else:
            expect(cluster.sql(f"before_{name}", f"SELECT * FROM {table} ORDER BY id"), then, "the rows of then")
    if wrong:
        raise Bug(wrong)


run(main)
