"""A merge of as many tables as the schema's limit admits can be requested and approved.

Trigger: a branch creates 6,000 tables. Each look at its merge compared every table, and every statement, with all others.
Right: both commands succeed. They ended with "the catalog is unavailable" after 30 s.
With `control` the branch creates one table.

Status: fixed, checked
"""

from lib import CONTROL, Cluster, expect, run

TABLES = 1 if CONTROL else 6000


def main():
    cluster = Cluster(shards=1, memory="1GB")
    tables = [f"CREATE TABLE t{i} (id int PRIMARY KEY, v text, UNIQUE (id, v))" for i in range(TABLES)]
    cluster.branch("b", *(";".join(tables[at : at + 1000]) for at in range(0, TABLES, 1000)))
    for step in ("request", "approve"):
        code, answer = cluster.cli("merge", step, "b")
        expect(answer if code else "done", "done", f"merge {step}")


run(main)
