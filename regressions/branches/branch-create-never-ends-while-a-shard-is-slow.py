"""`branch create` ends on a cluster that is slow but up.

Trigger: each time the catalog asks production's shards to hold for a cut, it has their answers 200 ms late, as when one
shard is overloaded. A failpoint makes the delay. A hold lasts 90 ms, so every cut is void.
Right: the command ends, with a branch or with an error. The script allows 20 s from the first cut, and five cuts.
With `control` nothing is delayed.

Status: fixed
"""

import os
import subprocess
import tempfile
import time
from pathlib import Path

from lib import Bug, CONTROL, Cluster, run


def delay_cuts(command, folder):
    armed, reached, draft = folder / "catalog.cut.held", folder / "catalog.cut.held.reached", folder / "draft"

    def arm():
        draft.write_text("freeze")
        draft.rename(armed)

    if not CONTROL:
        arm()
    cuts, deadline = [], time.time() + 180
    while command.poll() is None:
        if time.time() > deadline:
            raise TimeoutError(f"branch create still runs after {len(cuts)} delayed cuts")
        if reached.exists() and reached.read_text().isdigit():
            cuts.append(time.time())
            if len(cuts) > 5 and cuts[-1] - cuts[0] > 20:
                raise Bug(f"branch create still waits after {len(cuts) - 1} cuts in {cuts[-1] - cuts[0]:.0f} s")
            time.sleep(0.2)
            arm()
            reached.unlink()
        time.sleep(0.02)


def main():
    with tempfile.TemporaryDirectory() as folder:
        os.environ["ANABRANCH_FAILPOINTS"] = folder
        cluster = Cluster(shards=2, memory="512MB")
        cluster.sql("production", "CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t VALUES (1), (2)")
        command = subprocess.Popen([f"{cluster.home}/anabranch", "branch", "create", "b", "--dir", cluster.dir])
        try:
            delay_cuts(command, Path(folder))
        finally:
            command.kill()
        assert command.returncode == 0 or not CONTROL, f"branch create exited {command.returncode}"


run(main)
