"""A lone statement does not fail because of another branch's merge.

Trigger: a migration inserts seed rows one by one, while a rewrite of another table is merged, which rebases its branch.
Right: every INSERT succeeds. With `control` the merges rewrite nothing, so no branch is rebased.

Status: fixed, checked
"""

import itertools
from concurrent.futures import ThreadPoolExecutor

import psycopg2

from lib import CONTROL, Cluster, expect, rows, run


def main():
    cluster = Cluster(shards=2, memory="512MB")
    cluster.sql("production", "CREATE TABLE kinds (id int PRIMARY KEY)", "CREATE TABLE t (id int PRIMARY KEY, n int)")
    cluster.sql("production", "INSERT INTO t VALUES (1, 1)")
    cluster.branch("seeds")
    db, ids, failures = cluster.connect("seeds"), itertools.count(), []
    rows(db, "SET anabranch.migration = on")
    with ThreadPoolExecutor() as pool:
        for turn in range(5):
            edit = f"ALTER n SET DEFAULT {turn}" if CONTROL else f"ALTER n TYPE int USING {turn}"
            cluster.branch(f"other{turn}", f"ALTER TABLE t {edit}")
            merging = pool.submit(cluster.merge, f"other{turn}")
            while not merging.done():
                try:
                    rows(db, f"INSERT INTO kinds VALUES ({next(ids)})")
                except psycopg2.errors.SerializationFailure as error:
                    failures.append(str(error))
            merging.result()
    expect(failures, [], "failures of lone statements")


run(main)
