"""The gateway repeats a statement through a change of leader, and it applies once, with the actions of its foreign keys.

Trigger: a lone joined UPDATE renumbers two sections, whose key to their own table is ON UPDATE CASCADE. The leader goes after the cascade has run,
and before the gateway has heard so. Under load a clean restart alone meets that moment. Here a pause of the gateway, of under 4 s, makes it certain.
Right: the child follows its parent to number 1, or the statement fails and changes nothing.
The control pauses the gateway, and keeps the leader.

Status: fixed
"""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from lib import CONTROL, Cluster, expect, rows, run


def main():
    cluster = Cluster(shards=1, gateways=2)
    writer, other = cluster.connect(), cluster.connect(gateway=2)
    rows(
        writer,
        """CREATE TABLE sections (name text PRIMARY KEY, number int UNIQUE, parent int REFERENCES sections (number) ON UPDATE CASCADE)""",
        "INSERT INTO sections VALUES ('first', 2, NULL), ('second', 3, NULL), ('under first', 10, 2)",
    )
    rows(other, "BEGIN", "SELECT * FROM sections WHERE name = 'under first' FOR UPDATE")
    work = ThreadPoolExecutor().submit(
        rows,
        writer,
        "UPDATE sections s SET number = v.number FROM (VALUES ('first', 1), ('second', 2)) v (name, number) WHERE s.name = v.name",
    )
    time.sleep(3)
    cluster.send("production-gateway-1", signal.SIGSTOP)
    time.sleep(1.6)
    rows(other, "ROLLBACK")
    time.sleep(1)
    if not CONTROL:
        cluster.kill("production-1")
    cluster.send("production-gateway-1", signal.SIGCONT)
    if not CONTROL:
        cluster.start("production-1")
    outcome = work.exception(60) or "succeeded"
    parent = "SELECT p.name FROM sections c JOIN sections p ON p.number = c.parent"
    expect(rows(other, parent), [("first",)], f"the UPDATE {outcome}, and the parent of 'under first'")


run(main)
