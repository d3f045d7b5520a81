"""Promise (limits: A schema): a table counts 4 KB and a column about 0.6 KB, so a node of 768MB with four shards holds about 2,000 tables.

Trigger: 100 tables of three columns, two of which have an enum of 249 country codes.
Right: all are made, as in 0.2.0. One got 54000, "drop tables, comments or long constants", though the schema has no long constant.
Cause: each column and default encoded its whole enum, and `SchemaLimit.longConstantBytes` counted that 46 times.
In the control the enum has five values.

Status: fixed
"""

import psycopg2

from lib import CONTROL, Bug, Cluster, run


def main():
    cluster = Cluster(shards=4)
    codes = ", ".join(f"'{chr(65 + i // 26)}{chr(65 + i % 26)}'" for i in range(5 if CONTROL else 249))
    cluster.sql("production", f"CREATE TYPE country AS ENUM ({codes})")
    table = "CREATE TABLE t{} (id int PRIMARY KEY, origin country DEFAULT 'AA', destination country);"
    for made in range(0, 100, 10):
        try:
            cluster.sql("production", "".join(table.format(made + n) for n in range(10)))
        except psycopg2.errors.ProgramLimitExceeded as error:
            raise Bug(f"after {made} tables: {error}".strip())


run(main)
