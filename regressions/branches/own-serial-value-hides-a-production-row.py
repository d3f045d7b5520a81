"""Serial values are unique, and a branch shows every row of production's that it did not write itself.

Trigger: a branch inserts a row and gets the first `integer` value of a branch, just above two billion. Production's
counter then reaches that value.
Right: the branch shows its own row and all of production's, or lists the missing one as a misfit.
With `control` production's counter stays low.

Status: fixed
"""

from lib import Bug, CONTROL, Cluster, run


def main():
    cluster = Cluster(shards=1, memory="512MB")
    cluster.sql("production", "CREATE TABLE t (id serial PRIMARY KEY, v text)")
    cluster.branch("b")
    [(own,)] = cluster.sql("b", "INSERT INTO t (v) VALUES ('own') RETURNING id")
    if not CONTROL:
        cluster.sql("production", f"SELECT setval(pg_get_serial_sequence('t', 'id'), {own - 5})")
    cluster.sql("production", "INSERT INTO t (v) SELECT 'real' FROM generate_series(1, 10)")
    cluster.must("branch", "wait", "b")
    missing = set(cluster.sql("production", "SELECT id, v FROM t")) - set(cluster.sql("b", "SELECT id, v FROM t"))
    if missing and not cluster.must("branch", "misfits", "b")["total"]:
        raise Bug(f"the branch's own row got id {own}, and it lacks production's {sorted(missing)} with no misfit")


run(main)
