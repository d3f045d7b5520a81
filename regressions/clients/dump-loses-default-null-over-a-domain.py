"""A column's DEFAULT NULL overrides its domain's default. pg_dump and `anabranch schema` leave it out, so the loaded table stores the domain's.

Status: fixed
"""
import subprocess

from lib import CONTROL, HOME, Bug, Cluster, Postgres, rows, run

INSERT = "INSERT INTO public.quotes (id) VALUES (1) RETURNING agreed"


def main():
    cluster, postgres = Cluster(), Postgres()
    right = cluster.sql(
        "production",
        "CREATE DOMAIN cents AS bigint DEFAULT 0",
        f"CREATE TABLE quotes (id int PRIMARY KEY, agreed cents DEFAULT {5 if CONTROL else 'NULL'})",
        INSERT,
    )
    wrong = []
    for command in ["pg_dump", "-s", cluster.url()], [
        f"{HOME}/anabranch",
        "schema",
        "production",
        "--dir",
        cluster.dir,
    ]:
        script = subprocess.run(command, check=True, capture_output=True).stdout
        subprocess.run(
            ["psql", postgres.url, "-X", "-v", "ON_ERROR_STOP=1"], input=script, check=True, capture_output=True
        )
        got = rows(postgres.connect(), INSERT)
        rows(postgres.connect(), "DROP TABLE quotes", "DROP DOMAIN cents")
        if got != right:
            wrong.append(f"after {command[0].split('/')[-1]} the INSERT stores {got}, right is {right}")
    if wrong:
        raise Bug("; ".join(wrong))


run(main)
