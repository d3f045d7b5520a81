"""A pending merge's costly check may hold one commit, and so its shard, for up to 2 s, where 300 ms are promised.

Ever longer rows are written until the merge is refused. The control's rows stay short.

Status: open, unchecked
"""
import threading
import time

from lib import CONTROL, Bug, Cluster, rows, run

CHECK = "length(regexp_replace(body, '(<script.*</script>|<[^>]*>)', '', 'g')) >= 0"


def main():
    cluster = Cluster(shards=1)
    cluster.sql(
        "production",
        "CREATE TABLE notes (id int PRIMARY KEY, body text)",
        "CREATE TABLE other (id int PRIMARY KEY, n int)",
        "INSERT INTO notes VALUES (0, 'a')",
        "INSERT INTO other VALUES (0, 0)",
    )
    cluster.branch("b", f"ALTER TABLE notes ADD CHECK ({CHECK})")
    cluster.merge("b", "--postpone-swap")
    other, longest = cluster.connect(), 0
    for _ in range(200):
        rows(other, "UPDATE other SET n = n + 1 WHERE id = 0")
    for tags in range(300, 3000, 150):
        insert = f"INSERT INTO notes VALUES ({tags}, repeat('<script>', {3 if CONTROL else tags}))"
        writer = threading.Thread(target=cluster.sql, args=("production", insert))
        writer.start()
        while writer.is_alive():
            start = time.time()
            rows(other, "UPDATE other SET n = n + 1 WHERE id = 0")
            longest = max(longest, time.time() - start)
        if longest > 0.3:
            raise Bug(f"beside a row of {8 * tags} bytes, a write of another table waited {longest:.2f} s")
        if cluster.must("merge", "status", "b")["state"] != "ready":
            return
        time.sleep(0 if CONTROL else 3)


run(main)
