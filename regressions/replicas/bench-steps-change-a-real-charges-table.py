"""The benchmark's steps change a real table named `charges` without asking.

Promise: the benchmark "refuses to run" if there is a table `charges`, unless --reuse is given.
Trigger: `bench traffic` or `bench load`, without --reuse, on a cluster whose `charges` it did not make. Only `bench` and
`bench prepare` look. The table here has the benchmark's columns, which are those of the documents' freight biller.
Right: the step exits with an error, and the rows are unchanged.
The control runs plain `bench`, which refuses.

Status: fixed
"""

from lib import CONTROL, Cluster, expect, run


def main():
    cluster = Cluster(memory="512MB")
    cluster.sql(
        "production",
        """CREATE TABLE charges (account_id bigint, charge_id bigint, invoice_id bigint, amount_cents int,
                currency text, status text, created_at timestamptz, memo text, PRIMARY KEY (account_id, charge_id))""",
        """INSERT INTO charges SELECT i % 10 + 1, i / 10 + 1, 1, 500, 'USD', 'open', now(), 'real'
                FROM generate_series(0, 999) i""",
    )
    before = cluster.sql("production", "SELECT * FROM charges")
    step = [] if CONTROL else ["traffic", "--seconds", "5"]
    code, _ = cluster.cli(
        "bench",
        *step,
        "--rows",
        "10000",
        "--rate",
        "100",
        "--connections",
        "4",
        "--threads",
        "2",
        "--out",
        f"{cluster.dir}/out",
    )
    after = cluster.sql("production", "SELECT * FROM charges")
    print("bench", *step, "exited", code)
    expect(
        {"changed": len(set(before) - set(after)), "added": len(after) - len(before)},
        {"changed": 0, "added": 0},
        "real rows",
    )


run(main)
