"""`up` on a copy of a cluster's folder says that all is up, and every command for the copy then reaches the original.

Promise: `up` returns when the folder's nodes are ready, and `status` tells the truth.
Trigger: a backup (a copy of the whole folder, taken while down) is opened with `up --dir COPY` while the original runs, to
rehearse something or look at old rows. The copy's nodes exit, since their ports are taken.
Right: `up` fails, as it does for a new folder whose ports are taken; the original's rows are untouched.
The control stops the original while the copy runs.

Status: fixed
"""

import shutil

from lib import CONTROL, Cluster, expect, run


def main():
    live = Cluster(memory="512MB")
    live.sql(
        "production",
        "CREATE TABLE invoices (id int PRIMARY KEY)",
        "INSERT INTO invoices SELECT generate_series(1, 100)",
    )
    live.must("down")
    copy = object.__new__(Cluster)
    copy.home, copy.port, copy.urls, copy.dir = live.home, live.port, {}, live.dir + "-copy"
    shutil.copytree(live.dir, copy.dir)
    try:
        if not CONTROL:
            live.must("up")
        code, answer = copy.cli("up")
        if code == 0:
            print("up --dir COPY exited 0; its first node's folder is", answer["nodes"][0]["data_dir"])
            copy.sql("production", "TRUNCATE invoices")
    finally:
        copy.close()
    live.must("up")
    expect(
        live.sql("production", "SELECT count(*) FROM invoices"),
        [(100,)],
        "the original's rows after a TRUNCATE on the copy",
    )


run(main)
