"""A locked branch answers nextval from a block that its gateway holds, and a setval that moves nothing.

Right: 25006, as in PostgreSQL's read-only transactions. The control draws nothing before the lock, and sets a high value.

Status: fixed
"""
import psycopg2
from lib import CONTROL, Cluster, expect, run


def main():
    cluster = Cluster(replicas=3, memory="512MB")
    cluster.sql("production", "CREATE TABLE t (id serial PRIMARY KEY)")
    cluster.branch("kept", *([] if CONTROL else ["SELECT nextval('t_id_seq')"]))
    cluster.must("branch", "lock", "kept")
    for call in "nextval('t_id_seq')", f"setval('t_id_seq', {2_100_000_000 if CONTROL else 5})":
        try:
            answer = cluster.sql("kept", f"SELECT {call}")
        except psycopg2.Error as error:
            answer = error.pgcode
        expect(answer, "25006", call)


run(main)
