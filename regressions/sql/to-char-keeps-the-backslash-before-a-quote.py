"""In a to_char pattern, \\" stands for a quote. The product prints the backslash and takes the quote to open a
literal, so the fields after it are not filled in. The control has plain quotes.

Status: fixed
"""
from lib import CONTROL, Cluster, Postgres, expect, rows, run

PATTERN = '"y"YYYY' if CONTROL else r"\"YYYY\""


def main():
    cluster, postgres = Cluster(shards=1, memory="512MB"), Postgres().connect()
    query = f"SELECT to_char(date '2021-01-03', '{PATTERN}')"
    expect(cluster.sql("production", query), rows(postgres, query), query)


run(main)
