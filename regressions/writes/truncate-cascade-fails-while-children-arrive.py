"""TRUNCATE ... CASCADE fails with 23503 if a child is committed while it runs. On a live branch production's writes do that,
so a test suite cannot empty its tables there. The control commits the child before the TRUNCATE begins.

Status: fixed
"""
from concurrent.futures import ThreadPoolExecutor

import time

import psycopg2

from lib import CONTROL, Cluster, expect, rows, run


def main():
    cluster, codes = Cluster(), {}
    cluster.sql(
        "production",
        "CREATE TABLE accounts (id int PRIMARY KEY)",
        "CREATE TABLE invoices (account_id int REFERENCES accounts, id int, PRIMARY KEY (account_id, id))",
        "INSERT INTO accounts VALUES (1); INSERT INTO invoices VALUES (1, 1)",
    )
    cluster.branch("tests")

    def attempt(connection, sql):
        try:
            rows(connection, sql)
        except psycopg2.Error as error:
            return error.pgcode

    for n, database in enumerate(("tests", "production")):
        holder, cleaner, application = cluster.connect(database), cluster.connect(database), cluster.connect()
        write = f"INSERT INTO invoices VALUES (1, {n + 2})"
        if CONTROL:
            rows(application, write)
            cluster.must("branch", "wait", "tests")
        rows(
            holder, "BEGIN", "SELECT * FROM invoices FOR UPDATE"
        )  # makes the TRUNCATE take as long as a larger table would
        with ThreadPoolExecutor() as threads:
            truncate = threads.submit(attempt, cleaner, "TRUNCATE accounts CASCADE")
            time.sleep(2)
            if not CONTROL:
                threads.submit(attempt, application, write)
            time.sleep(3)
            rows(holder, "ROLLBACK")
        codes[database] = truncate.result()
    expect(codes, {"tests": None, "production": None}, "errors of TRUNCATE accounts CASCADE")


run(main)
