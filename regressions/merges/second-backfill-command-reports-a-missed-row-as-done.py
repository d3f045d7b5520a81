"""A backfill exits 0 only if it has changed each row that matched throughout, also if two commands share it.

A second command is paused after it has read the key marks. A client then moves the last row behind the backfill's
place, and the first command ends its walk. The second goes on and exits 0, though that row is unchanged.
A lock on the backfill's own row only times the pause. With `control` the second command is left out, and the first
must exit 3.

Status: fixed
"""
import signal
import subprocess

from lib import CONTROL, Bug, Cluster, rows, run, until

PLACES = "anabranch.anabranch_backfills"


def main():
    cluster = Cluster(shards=1)
    admin, client, timer = cluster.connect(), cluster.connect(), cluster.connect()
    rows(admin, "CREATE TABLE prices (id int PRIMARY KEY, amount int)")
    rows(admin, "INSERT INTO prices SELECT g, 7 FROM generate_series(1, 200) g")
    rows(client, "BEGIN", "SELECT * FROM prices WHERE id = 200 FOR UPDATE")
    words = [f"{cluster.home}/anabranch", "backfill", "UPDATE prices SET amount = amount * 100", "--dir", cluster.dir]
    commands = [subprocess.Popen(words)]
    try:
        until(lambda: rows(admin, "SELECT count(*) FROM prices WHERE amount = 7") == [(1,)], 120, "no progress")
        if not CONTROL:
            rows(timer, "BEGIN", f"SELECT * FROM {PLACES} WHERE part = -1 FOR UPDATE")
            commands.append(subprocess.Popen(words))
            blockers = "SELECT pg_blocking_pids(pid) FROM pg_stat_activity"
            until(lambda: ([timer.get_backend_pid()],) in rows(admin, blockers), 120, "the second does not wait")
            commands[1].send_signal(signal.SIGSTOP)
            rows(timer, "ROLLBACK")
        rows(client, "UPDATE prices SET id = 0 WHERE id = 200", "COMMIT")
        until(lambda: rows(admin, f"SELECT finished FROM {PLACES} WHERE part = 0") == [(True,)], 60, "no end")
        commands[-1].send_signal(signal.SIGCONT)
        codes = [command.wait(120) for command in commands]
    finally:
        for command in commands:
            command.kill()
    missed = rows(admin, "SELECT id FROM prices WHERE amount = 7")
    if missed and 0 in codes:
        raise Bug(f"the commands exited {codes}, and row {missed} is unchanged")


run(main)
