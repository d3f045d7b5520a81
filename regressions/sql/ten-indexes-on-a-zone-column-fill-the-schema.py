"""Promise (limits: A schema): a table or index counts 4 KB, so a node of 768MB with four shards holds about 2,000 tables.

Trigger: ten small tables each get an index on `at AT TIME ZONE zone`, where the zone is a column.
Right: all are made, as in 0.2.0. Here one gets 54000, "drop tables, comments or long constants", though the schema has no long constant.
Cause: `IndexZones.record` puts the rules of all regions into each such call, and `SchemaLimit.longConstantBytes` counts them 46 times: 6.5 MB an index.
In the control the zone is a literal.

Status: fixed
"""

import psycopg2

from lib import CONTROL, Bug, Cluster, run


def main():
    cluster = Cluster(shards=4)
    zone = "'Europe/Paris'" if CONTROL else "zone"
    for n in range(1, 11):
        cluster.sql("production", f"CREATE TABLE t{n} (id int PRIMARY KEY, at timestamptz, zone text)")
        try:
            cluster.sql("production", f"CREATE INDEX ON t{n} ((at AT TIME ZONE {zone}))")
        except psycopg2.errors.ProgramLimitExceeded as error:
            raise Bug(f"index {n}: {error}".strip())


run(main)
