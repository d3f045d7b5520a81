"""After the upgrade, an upsert no longer finds a partial unique index of 0.2.0 whose condition is `<> ALL (...)`.

Promise: CHANGELOG, "Data of 0.1.0, 0.2.0 and 0.3.0 opens directly", with the listed steps. None of them covers this index.
Trigger: the index is made under 0.2.0, in the form in which PostgreSQL prints NOT IN.
Right: the upsert that worked there still does. The control writes the condition as NOT IN.

Status: fixed
"""


import psycopg2

from lib import CONTROL, HOME, Cluster, expect, released, run

OPEN = "state NOT IN ('done', 'failed')" if CONTROL else "state <> ALL (ARRAY['done', 'failed'])"
UPSERT = f"""INSERT INTO jobs (account, name) VALUES (1, 'mail')
    ON CONFLICT (account, name) WHERE {OPEN} DO UPDATE SET tries = jobs.tries + 1 RETURNING tries"""


def main():
    cluster = Cluster(memory="512MB", home=released("0.2.0"))
    cluster.sql(
        "production",
        """CREATE TABLE jobs (account int, id serial, name text, state text DEFAULT 'new', tries int DEFAULT 1,
            PRIMARY KEY (account, id))""",
        f"CREATE UNIQUE INDEX open_jobs ON jobs (account, name) WHERE {OPEN}",
    )
    assert cluster.sql("production", UPSERT, UPSERT) == [(2,)]
    cluster.must("down")
    cluster.home = HOME
    cluster.must("up")
    try:
        got = cluster.sql("production", UPSERT)
    except psycopg2.Error as error:
        got = f"{error.pgcode} {error}"
    expect(got, [(3,)], "the upsert after the upgrade")


run(main)
