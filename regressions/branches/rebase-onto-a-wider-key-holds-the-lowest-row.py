"""An own write hides production's rows with its key in the branch's schema.

Trigger: a branch that has no edits changes the locale of page 1, and inserts page 7. Another branch then widens the key from
(site, id) to (site, id, locale), and production inserts a German page 1 and page 7. A rebase is tried.
Right: it is refused, and only the own rows show. With `control` production inserts them after the rebase.

Status: fixed
"""

from lib import CONTROL, Cluster, expect, run


def main():
    cluster = Cluster(shards=1, memory="512MB")
    cluster.sql(
        "production",
        "CREATE TABLE pages (site int, id int, locale text NOT NULL, PRIMARY KEY (site, id))",
        "INSERT INTO pages VALUES (1, 1, 'en')",
    )
    cluster.branch("b", "UPDATE pages SET locale = 'en-GB' WHERE id = 1", "INSERT INTO pages VALUES (1, 7, 'en')")
    cluster.branch("other", "ALTER TABLE pages DROP CONSTRAINT pages_pkey, ADD PRIMARY KEY (site, id, locale)")
    cluster.merge("other")
    if CONTROL:
        cluster.refuses_new_key("b")
    cluster.sql("production", "INSERT INTO pages VALUES (1, 1, 'de'), (1, 7, 'de')")
    cluster.must("branch", "wait", "b")
    cluster.refuses_new_key("b")
    cluster.must("branch", "wait", "b")
    expect(
        cluster.sql("b", "SELECT id, locale FROM pages ORDER BY id, locale"),
        [(1, "en-GB"), (7, "en")],
        f"the branch (misfits: {cluster.cli('branch', 'misfits', 'b')[1]})",
    )


run(main)
