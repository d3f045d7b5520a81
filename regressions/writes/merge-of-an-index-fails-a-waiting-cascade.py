"""An open transaction survives a swap, and a merge never fails a valid lone write.

A DELETE in a table that cascades to itself waits for a locked row while a merge adds a plain index to that table.
No foreign key changes. The transaction must go on. The same DELETE alone must outlast eight such merges.
With `control` the indexes go to another table.

Status: fixed
"""
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg2

from lib import CONTROL, Cluster, expect, rows, run


def main():
    cluster = Cluster(shards=1)
    admin, holder, client = cluster.connect(), cluster.connect(), cluster.connect()
    rows(admin, "CREATE TABLE posts (id int PRIMARY KEY, parent int REFERENCES posts ON DELETE CASCADE, v int)")
    rows(admin, "CREATE TABLE other (id int PRIMARY KEY, v int)", "INSERT INTO other VALUES (1, 1)")
    rows(admin, "CREATE TABLE spam (id int PRIMARY KEY)", "INSERT INTO spam VALUES (1)", "SET anabranch.loading = on")
    delete = "DELETE FROM posts USING spam WHERE spam.id = posts.id"
    got = []
    for statements, merges in ((["BEGIN", delete, "COMMIT"], 1), ([delete], 8)):
        rows(admin, "DELETE FROM posts", "INSERT INTO posts VALUES (1, NULL, 0), (2, 1, 0), (9, NULL, 0)")
        rows(holder, "BEGIN", "SELECT * FROM posts WHERE id = 2 FOR UPDATE")
        with ThreadPoolExecutor() as pool:
            answer = pool.submit(rows, client, *statements)
            for _ in range(merges):
                time.sleep(1.5)
                rows(admin, f"CREATE INDEX ON {'other' if CONTROL else 'posts'} (v)")
            rows(holder, "ROLLBACK")
            try:
                answer.result()
                got.append(rows(admin, "SELECT id FROM posts"))
            except psycopg2.Error as error:
                got.append(f"{error.pgcode}: {error.diag.message_detail}")
                rows(client, "ROLLBACK")
    expect(got, [[(9,)], [(9,)]], "the rows left by the transaction, and by the lone statement")


run(main)
