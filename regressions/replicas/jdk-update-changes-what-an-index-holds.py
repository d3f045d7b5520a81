"""A query gives the same rows through an index as without it, whichever JDK a node runs on.

Trigger: an index names a region's zone. The node is restarted on a JDK whose rules for that region are others, as after
an update. The script makes such a JDK from links to this one, with Dubai's rules for Tokyo.
Right: the index and a scan agree. The index keeps the old rules' values, and the query has the new ones'.
With `control` the rules stay.

Status: open
"""

import io
import struct
import tempfile
from pathlib import Path

from lib import CONTROL, Cluster, expect, run

DAY = "(at AT TIME ZONE 'Asia/Tokyo')::date"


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


def main():
    cluster = Cluster(shards=1, memory="512MB")
    cluster.sql(
        "production",
        "CREATE TABLE t (id int PRIMARY KEY, at timestamptz)",
        f"CREATE INDEX ON t (({DAY}))",
        "INSERT INTO t VALUES (1, '2024-05-01 17:00+00')",
    )
    jdk = Path(f"/proc/{cluster.pids('production-1')[0]}/exe").resolve().parent.parent
    cluster.must("down")
    with tempfile.TemporaryDirectory() as folder:
        updated_jdk(jdk, Path(folder))
        cluster.must("up", env={"ANABRANCH_JAVA_OPTIONS": f"-Djava.home={folder}"})
        [(day,)] = cluster.sql("production", f"SELECT {DAY} FROM t")
        expect(cluster.sql("production", f"SELECT id FROM t WHERE {DAY} = '{day}'"), [(1,)], f"the rows of {day}")


run(main)
