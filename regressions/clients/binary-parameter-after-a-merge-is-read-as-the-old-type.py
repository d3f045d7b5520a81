"""A statement that is parsed after a merge, without Describe, reads binary parameters as the types before the merge. node-postgres sends each Buffer so.

Status: fixed
"""
import struct

from lib import CONTROL, Cluster, expect, run
from wire import PortalClient, message


def main():
    cluster = Cluster()
    client = PortalClient(cluster.url())
    client.query("CREATE TABLE scans (id int PRIMARY KEY, body text, weight int)")
    client.query("SELECT count(*) FROM scans")
    cluster.branch("b", "ALTER TABLE scans ALTER body TYPE bytea USING body::bytea, ALTER weight TYPE real")
    cluster.merge("b")
    if CONTROL:
        client.query("SELECT count(*) FROM scans")

    body = rb"\\server\\scans"
    values = b"".join(struct.pack("!i", len(value)) + value for value in (body, struct.pack("!f", 5)))
    client._ask(
        message(b"P", b"\0INSERT INTO scans VALUES (1, $1, $2)\0\0\0")
        + message(b"B", b"\0\0" + struct.pack("!hhh", 1, 1, 2) + values + struct.pack("!h", 0))
        + message(b"E", b"\0" + struct.pack("!i", 0))
        + message(b"S")
    )
    stored = cluster.sql("production", "SELECT body, weight FROM scans")[0]
    expect((bytes(stored[0]), stored[1]), (body, 5.0), "the stored row")


run(main)
