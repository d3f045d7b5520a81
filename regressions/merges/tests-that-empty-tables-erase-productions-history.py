"""A pull request's tests begin by emptying every table, in the order of their names. Its merge then deletes production's history of migrations,
and exits 0. The control's tests leave the history alone.

Status: fixed
"""
import os
import subprocess

from lib import CONTROL, HOME, Cluster, expect, run


def pull_request(cluster, *words):
    env = {**os.environ, "PATH": HOME + ":" + os.environ["PATH"], "ANABRANCH_DIR": cluster.dir}
    return subprocess.run(["sh", f"{HOME}/examples/pull-request.sh", *words], env=env, capture_output=True, text=True)


def psql(*statements):
    return [
        "sh",
        "-c",
        'psql "$DATABASE_URL" -v ON_ERROR_STOP=1 "$@"',
        "psql",
        *[word for s in statements for word in ("-c", s)],
    ]


def main():
    cluster = Cluster()
    cluster.sql(
        "production",
        "CREATE TABLE alembic_version (version_num varchar(32) PRIMARY KEY)",
        "CREATE TABLE invoices (id int PRIMARY KEY)",
        "INSERT INTO alembic_version VALUES ('a1'); INSERT INTO invoices VALUES (1)",
    )
    pull_request(
        cluster,
        "test",
        "1",
        *psql(
            "ALTER TABLE invoices ADD note text; UPDATE alembic_version SET version_num = 'a2' WHERE version_num = 'a1'"
        ),
    ).check_returncode()
    pull_request(
        cluster,
        "run",
        "1",
        *psql(
            *([] if CONTROL else ["TRUNCATE alembic_version"]),
            "TRUNCATE invoices",
            "INSERT INTO invoices VALUES (5, 'test')",
        ),
    )
    cluster.cli("merge", "approve", "pr-1")
    done = pull_request(cluster, "merge", "1")
    print(done.stdout)
    history = cluster.sql("production", "SELECT * FROM alembic_version")
    expect(
        history,
        [("a1",)] if done.returncode else [("a2",)],
        f"production's history after a merge that exited {done.returncode}",
    )


run(main)
