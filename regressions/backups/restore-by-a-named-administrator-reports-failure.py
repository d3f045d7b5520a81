"""A restore that succeeds exits 1, if the backup has a user with the name of the administrator who runs it.

The control's administrator has another name.

Status: fixed
"""
import shutil
import tempfile

from lib import CONTROL, Bug, Cluster, run, until


def main():
    folder = tempfile.mkdtemp(prefix="anabranch-backup-")
    try:
        old = Cluster()
        old.sql("production", "CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t VALUES (1)")
        old.must("user", "add", "ana", "--role", "administrator")
        old.must("backup", "start", "--to", folder)
        old.must("backup", "stop")
        old.close()

        new = Cluster()
        token = new.must("user", "add", "bea" if CONTROL else "ana", "--role", "administrator")["token"]
        # The last step then waits a second for this node. Otherwise it shows only in some runs.
        new.kill("branch-1")
        code, answer = new.cli("restore", "--from", folder, env={"ANABRANCH_TOKEN": token})
        until(lambda: "restore.finished" in str(new.must("audit")), 60, "the restore did not finish")
        assert new.sql("production", "SELECT * FROM t") == [(1,)]
        if code:
            raise Bug(f"the restore succeeded, and its command exited {code}: {answer}")
    finally:
        shutil.rmtree(folder, ignore_errors=True)


run(main)
