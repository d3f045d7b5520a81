"""A query gives the same rows through an index as without it, whichever JDK a node runs on.

Trigger: an index names a region's zone. The node is restarted on a JDK whose rules for that region are others, as after
an update. The script makes such a JDK from links to this one, with Dubai's rules for Tokyo.
Right: every query agrees with a scan, and an index is used again once it is made again.
With `control` the rules stay.

Status: fixed, checked
"""

import io
import struct
import tempfile
from pathlib import Path

from lib import CONTROL, Cluster, expect, run

DAY = "(at AT TIME ZONE 'Asia/Tokyo')::date"
OWN_DAY = "(at AT TIME ZONE zone)::date"


def with_other_rules(database):
    """Points Tokyo at Dubai's rules, in the JDK's file of zones."""
    file = io.BytesIO(database)

    def number():
        return struct.unpack(">H", file.read(2))[0]

    def pieces():
        return [file.read(number()) for _ in range(number())]

    file.read(1)
    file.read(number())
    pieces()
    regions = pieces()
    pieces()
    places = {}
    for _ in range(number()):
        region = regions[number()]
        places[region] = file.tell()
        number()
    tokyo, dubai = places[b"Asia/Tokyo"], places[b"Asia/Dubai"]
    return database[:tokyo] + database[dubai:][:2] + database[tokyo:][2:]


def updated_jdk(jdk, folder):
    (folder / "lib").mkdir()
    for part in [*jdk.iterdir(), *(jdk / "lib").iterdir()]:
        if part.name not in ("lib", "tzdb.dat"):
            (folder / part.relative_to(jdk)).symlink_to(part)
    zones = (jdk / "lib/tzdb.dat").read_bytes()
    (folder / "lib/tzdb.dat").write_bytes(zones if CONTROL else with_other_rules(zones))


def uses_index(cluster):
    return "by_day" in str(cluster.sql("production", f"EXPLAIN SELECT id FROM t WHERE {DAY} = '2024-05-02'"))


def main():
    cluster = Cluster(shards=1, memory="512MB")
    cluster.sql(
        "production",
        "CREATE TABLE t (id int PRIMARY KEY, at timestamptz)",
        f"CREATE INDEX by_day ON t (({DAY}))",
        "INSERT INTO t VALUES (1, '2024-05-01 17:00+00')",
        "CREATE TABLE u (id int, n int, at timestamptz, zone text, PRIMARY KEY (id, n))",
        f"CREATE UNIQUE INDEX ON u (id, ({OWN_DAY}))",
        f"CREATE INDEX ON u (n) WHERE {DAY} = '2024-05-01'",
        "INSERT INTO u VALUES (1, 1, '2024-05-01 17:00+00', 'Asia/Tokyo')",
    )
    expect(uses_index(cluster), True, "the use of the index before the update")
    jdk = Path(f"/proc/{cluster.pids('production-1')[0]}/exe").resolve().parent.parent
    cluster.must("down")
    with tempfile.TemporaryDirectory() as folder:
        updated_jdk(jdk, Path(folder))
        cluster.must("up", env={"ANABRANCH_JAVA_OPTIONS": f"-Djava.home={folder}"})
        [(day,)] = cluster.sql("production", f"SELECT {DAY} FROM t")
        expect(cluster.sql("production", f"SELECT id FROM t WHERE {DAY} = '{day}'"), [(1,)], f"the rows of {day}")
        for condition in f"id = 1 AND {OWN_DAY} = '{day}'", f"n = 1 AND {DAY} = '{day}'":
            expect(cluster.sql("production", f"SELECT n FROM u WHERE {condition}"), [(1,)], condition)
        upsert = f"INSERT INTO u VALUES (1, 2, '2024-05-01 17:00+00', 'Asia/Tokyo') ON CONFLICT (id, ({OWN_DAY})) DO NOTHING RETURNING n"
        expect(cluster.sql("production", upsert), [], "an upsert of the same time")
        expect(cluster.sql("production", "DELETE FROM u", upsert), [(2,)], "the upsert after a delete")
        if not CONTROL:
            cluster.branch("b", "DROP INDEX by_day", f"CREATE INDEX by_day ON t (({DAY}))")
            cluster.merge("b")
        expect(uses_index(cluster), True, "the use of the index that was made again")
        expect(cluster.sql("production", f"SELECT id FROM t WHERE {DAY} = '{day}'"), [(1,)], "its rows")


run(main)
