"""A migration's UPDATE that recodes 700 values is accepted and approved, and its merge ends in an internal error.

Status: fixed
"""
import psycopg2
from lib import CONTROL, Bug, Cluster, expect, run


def main():
    cluster = Cluster(shards=1)
    cluster.sql("production", "CREATE TABLE ports (id int PRIMARY KEY, code text)", "INSERT INTO ports VALUES (1, '7')")
    whens = " ".join(f"WHEN '{n}' THEN 'P{n}'" for n in range(70 if CONTROL else 700))
    try:
        cluster.branch("codes", "SET anabranch.migration = on", f"UPDATE ports SET code = CASE code {whens} END")
    except psycopg2.errors.StatementTooComplex:
        return
    cluster.must("merge", "request", "codes")
    cluster.must("merge", "approve", "codes")
    code, answer = cluster.cli("merge", "apply", "codes")
    if code:
        raise Bug(f"merge apply exited {code}: {answer.get('problem', answer)['message']}")
    expect(cluster.sql("production", "SELECT code FROM ports"), [("P7",)], "after the merge")
    cluster.must("merge", "revert", "codes")
    expect(cluster.sql("production", "SELECT code FROM ports"), [("7",)], "after the revert")


run(main)
