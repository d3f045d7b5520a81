"""An index on a subscript, a slice, ARRAY[...] or ANY is printed without its parentheses, so the dump has a syntax error.

Status: fixed
"""
import subprocess

from lib import CONTROL, HOME, Bug, Cluster, Postgres, rows, run

PARTS = ["cardinality(stops)"] if CONTROL else ["stops[1]", "stops[1:2]", "ARRAY[id, leg]", "'HAM' = ANY (stops)"]


def main():
    cluster, postgres = Cluster(), Postgres()
    cluster.sql(
        "production",
        "CREATE TABLE routes (id int, leg int, stops text[], PRIMARY KEY (id, leg))",
        *(f"CREATE UNIQUE INDEX ON routes (id, ({part}))" for part in PARTS),
    )
    wrong = []
    for command in ["pg_dump", cluster.url()], [f"{HOME}/anabranch", "schema", "production", "--dir", cluster.dir]:
        script = subprocess.run(command, check=True, capture_output=True, text=True).stdout
        print(subprocess.run(["psql", postgres.url, "-X"], input=script, capture_output=True, text=True).stderr, end="")
        got = rows(postgres.connect(), "SELECT count(*) - 1 FROM pg_indexes WHERE tablename = 'routes'")[0][0]
        rows(postgres.connect(), "DROP TABLE routes")
        if got != len(PARTS):
            wrong.append(f"{command[0].split('/')[-1]}'s script makes {got} of {len(PARTS)} unique indexes")
    if wrong:
        raise Bug("; ".join(wrong))


run(main)
