"""A costly generated column on one branch stops every other branch, since all are fed in one batch on the shard's loop.

Right: the other branch takes a write and catches up within 3 s. `branch list` names the costly one, which catches up later.
With `control` the column is cheap.

Status: fixed, checked
"""

import time
from concurrent.futures import ThreadPoolExecutor

import psycopg2

from lib import CONTROL, Bug, Cluster, expect, rows, run


def main():
    cluster = Cluster()
    cluster.sql(
        "production",
        "CREATE TABLE rates (id int PRIMARY KEY, name text)",
        "INSERT INTO rates SELECT i, 'n' FROM generate_series(1, 20) i",
        "CREATE TABLE other (id int PRIMARY KEY, v int)",
        "INSERT INTO other SELECT i, 0 FROM generate_series(1, 20) i",
    )
    cluster.branch("victim")
    times = 1 if CONTROL else 1000000
    cluster.branch("hog", f"ALTER TABLE rates ADD h text GENERATED ALWAYS AS (md5(repeat(name, {times}))) STORED")
    production, victim = cluster.connect(), cluster.connect("victim")
    pool = ThreadPoolExecutor()
    for n in range(3000):
        rows(production, f"UPDATE rates SET name = '{100000 + n}' WHERE id = {n % 20 + 1}")
        time.sleep(0.003)
        if n == 1500:
            listing = pool.submit(cluster.must, "branch", "list")
    names = "SELECT id, name FROM rates ORDER BY id"
    latest = rows(production, names)
    began = time.time()
    try:
        rows(victim, "SET statement_timeout = '20s'", "UPDATE other SET v = v + 1")
        while rows(victim, names) != latest and time.time() - began < 20:
            time.sleep(0.05)
    except psycopg2.Error as error:
        raise Bug(f"the other branch failed: {error}".strip()) from None
    if time.time() - began > 3:
        raise Bug(f"the other branch took {time.time() - began:.0f} s")
    # The command line's own start can take 3 s, so the wait is timed without it.
    began = time.time()
    reached = cluster.api("POST", "/branches/victim/wait")["reached"]
    if not reached or time.time() - began > 3:
        raise Bug(f"a wait for the other branch gave {reached} after {time.time() - began:.0f} s")
    blamed = [each["name"] for each in listing.result()["branches"] if "table rates" in (each.get("problem") or "")]
    expect(blamed, [] if CONTROL else ["hog"], "the branches that had fallen behind")
    cluster.must("branch", "wait", "victim", timeout=20)
    cluster.must("branch", "wait", "hog")
    expect(cluster.sql("hog", names), latest, "the costly branch's rows")
    cluster.must("branch", "verify", "hog")


run(main)
