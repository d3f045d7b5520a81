"""`diff` prints each tab as `?`, so its SQL does not parse, and its constants are not those that the merge uses.

The control has spaces in place of the tabs.

Status: fixed
"""
import subprocess

import psycopg2

from lib import CONTROL, HOME, Bug, Cluster, run

TAB = " " if CONTROL else "\t"
MIGRATION = "SET anabranch.migration = on"
CASES = {
    "indented": f"UPDATE t\n{TAB}SET v = upper(v)\n{TAB}WHERE v <> ''",
    "constant": f"ALTER TABLE t ADD separator text DEFAULT '{TAB}'",
}


def main():
    cluster = Cluster()
    cluster.sql("production", "CREATE TABLE t (id int PRIMARY KEY, v text)", "INSERT INTO t VALUES (1, 'a')")
    wrong = []
    for name, statement in CASES.items():
        cluster.branch(name, MIGRATION, statement)
        text = subprocess.check_output([f"{HOME}/anabranch", "diff", name, "--dir", cluster.dir], text=True)
        cluster.branch(name + "-as-shown")
        try:
            shown = cluster.sql(name + "-as-shown", MIGRATION, text, "SELECT * FROM t")
        except psycopg2.Error as error:
            shown = error.pgcode
        right = cluster.sql(name, "SELECT * FROM t")
        if shown != right:
            wrong.append(f"{text.split(';')[0]!r} gives {shown}, right is {right}")
    if wrong:
        raise Bug("; ".join(wrong))


run(main)
