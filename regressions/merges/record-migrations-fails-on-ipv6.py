"""Promise: record-migrations works on any cluster that the cluster file can describe.

Trigger: the nodes' host is an IPv6 address in its short form, and TLS is required. It is the loopback address, bound by
a name that does not pass for loopback.
Right: the migration is recorded. In the control the nodes need no TLS.

Status: fixed, checked
"""

import os
import tempfile

from lib import CONTROL, Cluster, expect, run


def main():
    with tempfile.NamedTemporaryFile("w") as hosts:
        print("127.0.0.1 localhost\n::1 six.test", file=hosts, flush=True)
        options = os.environ.get("ANABRANCH_JAVA_OPTIONS", "")
        os.environ["ANABRANCH_JAVA_OPTIONS"] = f"{options} -Djdk.net.hosts.file={hosts.name}"
        record()


def record():
    cluster = Cluster(shards=1, memory="512MB", host="::1", bind=None if CONTROL else "six.test")
    assert CONTROL or "verify-full" in cluster.must("url", "production")["url"]
    cluster.sql("production", "CREATE TABLE sequelizemeta (name text PRIMARY KEY)")
    cluster.branch("tax", "INSERT INTO sequelizemeta VALUES ('tax')")
    cluster.merge("tax")
    code, answer = cluster.cli("record-migrations", "tax")
    expect(code, 0, f"the exit code, with {answer}")
    expect(cluster.sql("production", "SELECT name FROM sequelizemeta"), [("tax",)], "production's history")


run(main)
