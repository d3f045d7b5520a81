"""Loading rows on a branch that has updated a whole table must work, and must not stop the other branches.

Trigger: the branch updates production's 200,000 rows, and then copies 20,000 more into that table, which has a unique
column. Production commits 50 small writes a second.
Right: the COPY ends in seconds, and another branch answers meanwhile. `control` leaves the UPDATE out.

Status: fixed
"""
import hashlib
import io
import threading
import time

import psycopg2

from lib import CONTROL, Bug, Cluster, rows, run

ROWS, LOADED = 200_000, 20_000
FIRSTS = range(0, ROWS, 4000)


def main():
    cluster = Cluster(shards=1)
    cluster.sql(
        "production",
        "CREATE TABLE users (id int PRIMARY KEY, email text UNIQUE, name text)",
        *(f"INSERT INTO users SELECT n, md5(n::text) FROM generate_series({n}, {n + 3999}) n" for n in FIRSTS),
    )
    cluster.branch("tests", *([] if CONTROL else ["UPDATE users SET name = 'anonymous'"]))
    cluster.branch("other")
    tests, other, answered, waits, wrong = cluster.connect("tests"), cluster.connect("other"), [time.time()], [0], []

    def read():
        while True:
            try:
                rows(other, "SELECT email FROM users WHERE id = 1")
            except psycopg2.Error as error:
                wrong.append(f"a read on another branch gave {error.pgcode}")
                return
            waits.append(time.time() - answered[0])
            answered[0] = time.time()
            time.sleep(0.05)

    def write():
        production = cluster.connect()
        while loader.is_alive():
            rows(production, f"UPDATE users SET email = 'user at {time.time()}' WHERE id = 2")
            time.sleep(0.02)

    def load():
        lines = "".join(f"{n}\t{hashlib.md5(str(n).encode()).hexdigest()}\ttest\n" for n in range(ROWS, ROWS + LOADED))
        try:
            tests.cursor().copy_expert("COPY users FROM STDIN", io.StringIO(lines))
        except psycopg2.Error as error:
            wrong.append(f"the COPY gave {error.pgcode}")

    started, loader = time.time(), threading.Thread(target=load, daemon=True)
    threading.Thread(target=read, daemon=True).start()
    loader.start()
    threading.Thread(target=write, daemon=True).start()
    loader.join(60)
    longest = max(*waits, time.time() - answered[0])
    print(f"after {time.time() - started:.1f} s, the other branch had waited for up to {longest:.1f} s")
    if loader.is_alive():
        wrong.append("the COPY has not ended in 60 s")
    if longest > 10:
        wrong.append(f"another branch did not answer for {longest:.0f} s")
    if wrong:
        raise Bug("; ".join(wrong))


run(main)
