"""A merge's new check runs inside production's logged commits from its build to its swap, with no bound on a commit.

One INSERT of ten rows of 200 KB, into a table that has no check yet, holds the shard for minutes. With `large` the
rows are part of a transaction that is staged. The control's rows are short.

Status: fixed
"""
import sys
import threading
import time

from lib import CONTROL, Bug, Cluster, expect, rows, run

CHECK = "length(regexp_replace(body, '(<script.*</script>|<[^>]*>)', '', 'g')) >= 0"


def main():
    cluster = Cluster(shards=1)
    cluster.sql(
        "production",
        "CREATE TABLE notes (id int PRIMARY KEY, body text)",
        "CREATE TABLE other (id int PRIMARY KEY)",
        "INSERT INTO notes VALUES (0, 'a')",
    )
    cluster.branch("b", f"ALTER TABLE notes ADD CHECK ({CHECK})")
    cluster.merge("b", "--postpone-swap")
    count = 20000 if "large" in sys.argv else 10
    insert = f"INSERT INTO notes SELECT g, repeat('<script>', CASE WHEN g <= 10 AND {not CONTROL} THEN 25000 ELSE 3 END) FROM generate_series(1, {count}) g"
    writer = threading.Thread(target=cluster.sql, args=("production", insert), daemon=True)
    writer.start()
    other, end, key = cluster.connect(), time.time() + 90, 0
    while writer.is_alive() and time.time() < end:
        key += 1
        probe = threading.Thread(target=rows, args=(other, f"INSERT INTO other VALUES ({key})"), daemon=True)
        probe.start()
        probe.join(15)
        if probe.is_alive():
            raise Bug("a write of another table has waited for 15 s")
        time.sleep(0.2)
    expect(cluster.sql("production", "SELECT count(*) FROM notes"), [(count + 1,)], "rows")
    print(cluster.cli("merge", "swap", "b")[1])


run(main)
