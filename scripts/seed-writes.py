#!/usr/bin/python3
"""Merges and reverts seed rows while four clients write their table, and prints the slowest write of each step.

Usage: scripts/seed-writes.py DIR single|sharded ROWS...   with a cluster running in DIR. It needs psycopg2.
"""
import json
import multiprocessing
import pathlib
import random
import subprocess
import sys
import time

import psycopg2

FOLDER, PLACEMENT, *SIZES = sys.argv[1:]
OLD_ROWS = 20_000


def anabranch(*arguments):
    command = [pathlib.Path(__file__).parent.parent / "anabranch", *arguments, "--dir", FOLDER, "--json"]
    return json.loads(subprocess.run(command, stdout=subprocess.PIPE, check=True, timeout=60).stdout)


def connect(*database):
    connection = psycopg2.connect(anabranch("url", *database)["url"])
    connection.autocommit = True
    return connection.cursor()


def write(stop, results):
    sql, times, inserted, updated = connect("production"), [], 0, 0
    while not stop.is_set():
        start, kind = time.time(), random.random()
        if kind < 0.3:
            sql.execute("INSERT INTO items (kind, name) VALUES (1, 'new')")
            inserted += 1
        elif kind < 0.4:
            sql.execute("UPDATE kinds SET n = n + 1 WHERE id = 1")
        else:
            sql.execute("UPDATE items SET n = n + 1 WHERE id = %s", (int(random.paretovariate(0.7)) % 1000 + 1,))
            updated += sql.rowcount
        times.append((start, time.time()))
        time.sleep(0.004)
    results.put((times, inserted, updated))


def cycle(sql, branch, rows):
    """Yields each step's name, start and end."""
    anabranch("branch", "create", branch)
    anabranch("branch", "wait", branch)
    values = ", ".join(f"(1, 'seed {n}')" for n in range(rows))
    connect(branch, "--migration").execute("INSERT INTO items (kind, name) VALUES " + values)
    anabranch("merge", "request", branch)
    anabranch("merge", "approve", branch)
    start = time.time()
    time.sleep(2)
    yield "no merge", start, time.time()
    for verb, expected in (("apply", rows), ("revert", 0)):
        start = time.time()
        attempts = anabranch("merge", verb, branch)["swap_attempts"]
        yield f"{verb} {rows} in {attempts} attempts", start, time.time()
        sql.execute("SELECT count(*) FROM items WHERE name LIKE 'seed%'")
        assert sql.fetchone()[0] == expected
    anabranch("branch", "drop", branch)


def main():
    sql = connect("production")
    key = "REFERENCES kinds" if PLACEMENT == "single" else ""
    sql.execute(f"SET anabranch.placement = {PLACEMENT}")
    sql.execute("CREATE TABLE kinds (id int PRIMARY KEY, n int); INSERT INTO kinds VALUES (1, 0)")
    sql.execute(f"CREATE TABLE items (id bigserial PRIMARY KEY, kind int {key}, name text, n int DEFAULT 0)")
    sql.execute("CREATE INDEX ON items (name)")
    sql.execute(f"INSERT INTO items (kind, name) SELECT 1, 'old' FROM generate_series(1, {OLD_ROWS})")
    stop, results = multiprocessing.Event(), multiprocessing.Queue()
    writers = [multiprocessing.Process(target=write, args=(stop, results), daemon=True) for _ in range(4)]
    for writer in writers:
        writer.start()
    time.sleep(5)
    steps = [step for n, rows in enumerate(SIZES) for step in cycle(sql, f"{PLACEMENT}{n}", int(rows))]
    stop.set()
    times, inserted, updated = zip(*(results.get(timeout=30) for _ in writers))
    for name, start, end in steps:
        took = sorted(1000 * (b - a) for own in times for a, b in own if b >= start and a <= end)
        print(f"{PLACEMENT}, {name}: {len(took)} writes, median {took[len(took) // 2]:.1f}, slowest {took[-1]:.0f} ms")
    sql.execute("SELECT count(*), sum(n) FROM items")
    assert sql.fetchone() == (OLD_ROWS + sum(inserted), sum(updated)), "a write is lost"
    sql.execute("DELETE FROM items; DELETE FROM kinds")
    sql.execute("DROP TABLE items, kinds")


if __name__ == "__main__":
    main()
