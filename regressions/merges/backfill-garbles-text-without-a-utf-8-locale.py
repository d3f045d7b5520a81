"""With no locale set, as under cron, systemd or in most containers, `backfill` and `--fill` garble non-ASCII text.

Each such byte becomes U+FFFD. So they store wrong text, a DELETE removes rows that it names as kept, and all exit 0.
A command that refuses the argument and changes nothing is right too.

Status: fixed, checked
"""
import os

from lib import CONTROL, Bug, Cluster, run

LOCALE = {"LANG": "C.UTF-8" if CONTROL else "", "LC_ALL": "", "LC_CTYPE": ""}


def main():
    os.environ["PGCLIENTENCODING"] = "UTF8"
    cluster, wrong = Cluster(shards=1), []

    def command(right, *words):
        query = "SELECT * FROM depots ORDER BY id"
        before = cluster.sql("production", query)
        code, _ = cluster.cli(*(word.encode() for word in words), env=LOCALE)
        got = cluster.sql("production", query)
        if got != (right if code == 0 else before):
            wrong.append(ascii(f"{' '.join(words)}: exit {code}, got {got}, right is {right}"))

    def load():
        cluster.sql("production", "DELETE FROM depots", "INSERT INTO depots VALUES (1, 'Zürich'), (2, 'Bern')")

    cluster.sql("production", "CREATE TABLE depots (id int PRIMARY KEY, city text NOT NULL)")
    load()
    command([(1, "Zürich"), (2, "Köln")], "backfill", "UPDATE depots SET city = 'Köln' WHERE city = 'Bern'")
    load()
    command([(1, "Zürich")], "backfill", "DELETE FROM depots WHERE city <> 'Zürich'")
    load()
    cluster.branch("drop", "ALTER TABLE depots DROP city")
    cluster.merge("drop")
    cluster.sql("production", "INSERT INTO depots VALUES (3)")
    command([(1, "Zürich"), (2, "Bern"), (3, "Köln")], "merge", "revert", "drop", "--fill", "city = 'Köln'")
    if wrong:
        raise Bug("\n".join(wrong))


run(main)
