"""Runs the clients, the stories, the faults and the moves together."""
import contextlib
import itertools
import os
import random
import re
import subprocess
import threading
import time

import clients
from clients import IDLE, OWN_ACCOUNTS, Session, reader, running, share, writer
from lib import PORT
from network import enter_namespaces
from record import fact, note, say, step
from rig import Rig
from stories import COPY_ROWS, Stories

OLD_COLUMNS = "acct, k, v, dollars, note"
HITS_A_SECOND = 500


@contextlib.contextmanager
def beside(*tasks):
    """Runs each task until it ends. Each is given an event, which is set when the block ends."""
    over = threading.Event()

    def guarded(task):
        with step(task.__name__):
            task(over)

    threads = [threading.Thread(target=guarded, args=[task], daemon=True) for task in tasks]
    for thread in threads:
        thread.start()
    try:
        yield
    finally:
        over.set()
        for thread in threads:
            thread.join()


def play(story):
    start = time.time()
    with step(story.__name__):
        story()
        note("story", name=story.__name__, start=start)
        say("ended", story.__name__, f"in {time.time() - start:.0f} s")


def in_turn(*stories):
    """Plays each story at least once."""

    def turns(over):
        for count, story in enumerate(itertools.cycle(stories)):
            if over.wait(1) and count >= len(stories):
                return
            play(story)

    return turns


def pgbench(rig, rate):
    """An open load on skewed keys, beside the recorded clients. The table must sum to what it has counted."""

    def hits(over):
        script, total = f"{rig.dir}/hits.sql", 0
        with open(script, "w") as file:
            file.write(f"\\set id random_zipfian(1, {IDLE}, 1.01)\nUPDATE hits SET n = n + 1 WHERE id = :id\n")
        url = rig.url()
        while not over.is_set():
            command = ["pgbench", "-n", "-M", "prepared", "-c", "8", "-T", "15", "-R", str(rate), "-f", script, url]
            done = subprocess.run(command, capture_output=True, text=True)
            fact("LOAD_GETS_NO_ERROR", done.stderr if done.returncode else None, None)
            total += int(re.search(r"actually processed: (\d+)", done.stdout)[1])
        fact("LOAD_SUMS_UP", int(rig.sql("production", "SELECT sum(n) FROM hits")[0][0]), total)
        note("load", writes=total)

    return hits


def own_stalls(over):
    """Notes when this process itself stood still. That explains a slow write, and excuses none."""
    while not over.is_set():
        start = time.time()
        time.sleep(0.01)
        if time.time() - start > 0.06:
            note("stall", start=start)


def on_production(rig, stories):
    def session(number, user=None):
        return Session(rig, gateway=1 + number % 2, user=user)

    batches = itertools.count(1)
    tables = "bills", "people", "gauges", "tallies", "marked", "currencies", "lossy", "ballast"
    return [
        *((session(n), 0.02, writer("pairs", share(n))) for n in range(4)),
        *((session(n, "reader"), 0.01, reader("pairs")) for n in range(4)),
        *((session(n), 0.1, writer(table, share(0))) for n, table in enumerate(tables)),
        *((session(n + 1), 0.1, reader(table)) for n, table in enumerate(tables[:-1])),
        (session(1), 0.05, writer("bills", share(1))),
        (session(0), 0.05, reader("bills", columns=OLD_COLUMNS)),
        *((session(n), 0.05, clients.read_history) for n in range(2)),
        (session(1, "reader"), 0.5, stories.try_to_write),
        (session(0), 10, lambda s: clients.load(s, next(batches), COPY_ROWS)),
        (session(1), 2, clients.read_loads),
    ]


def on_branch(rig, stories):
    live = {"window": (0, None), "own_schema": True}
    return [
        (Session(rig, "live", 2), 0.1, writer("pairs", OWN_ACCOUNTS)),
        (Session(rig, "live"), 0.1, reader("pairs", accounts=OWN_ACCOUNTS, own_schema=True)),
        (Session(rig, "live", 2), 0.1, reader("pairs", **live)),
        (Session(rig, "live"), 0.3, stories.read_by_index),
        (Session(rig, "live", 2, "developer"), 0.3, reader("people", **live)),
    ]


def record(seed, seconds, load, timed):
    enter_namespaces()
    # Followers would otherwise serve reads only from 1,500 a second on each shard.
    os.environ["ANABRANCH_JAVA_OPTIONS"] = os.getenv("ANABRANCH_JAVA_OPTIONS", "") + " -Danabranch.readSharing=ALWAYS"
    rig = Rig(timed, replicas=3)
    stories = Stories(rig)
    stories.prepare()
    stories.start_source()
    stories.load_ballast()
    say("loaded", rig.dir)

    def faults(over):
        rig.suffer(random.Random(seed), over)

    def moves(over):
        for side in itertools.cycle(["production", "branch"]):
            rig.move(side)
            if over.wait(30):
                return

    steady = [(session, pause / load, work) for session, pause, work in on_production(rig, stories)]
    try:
        with running(*steady), beside(pgbench(rig, load * HITS_A_SECOND), own_stalls):
            time.sleep(20)
            note("warm")
            with beside(faults, moves):
                with running((Session(stories.source), 0.02, writer("imported", clients.HOT_ACCOUNTS))):
                    with beside(lambda _: play(stories.begin_import)):
                        play(stories.first_copy)
                    stories.set_masks_and_edit()
                    with running(*on_branch(rig, stories), (Session(rig, gateway=2), 0.2, clients.read_import)):
                        with beside(
                            in_turn(stories.overlap, stories.narrowing),
                            in_turn(stories.migration, stories.masks, stories.imports),
                            in_turn(stories.backfill, stories.translation, stories.copy_under_merges),
                            in_turn(stories.statement_check),
                        ):
                            time.sleep(seconds)
                play(stories.finish_import)
    finally:
        if stories.importer:
            stories.importer.kill()
    note("calm")
    play(stories.finish_overlap)
    stories.look("production", [*stories.tables, "imported", "ballast"])
    for node in rig.peers("production-1"):
        rig.count_follower_reads(node)
    note("follower reads", served=rig.follower_reads)
    fact("FOLLOWERS_SERVE_READS", rig.follower_reads > 0, True)
    rig.must("backup", "stop")
    rig.kill()
    stories.tables.append("imported")
    for story in "overlap", "backfill":
        second = Rig(False, f"restored at {story} ", replicas=3, port=PORT + 100)
        with step(f"restore at {story}"):
            stories.restore(second, story)
        second.close()
