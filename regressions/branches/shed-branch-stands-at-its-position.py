"""A branch that costs too much must show production's rows at the P that it reports, whatever happens meanwhile.

Promise: a branch holds the commit at its position and all earlier ones, and no later one.
Trigger: spells of costly rows shed a branch again and again, beside its DDL, own writes, resets, rebases, pauses and
drops, other branches' merges and reverts, and the loss of leaders. SEED orders those, and ROUNDS repeats them.
Right: each read equals, on each shard, the record of commits at a position between two reports.
The control's rows are cheap.

Status: fixed
"""
import itertools
import os
import random
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from lib import Bug, CONTROL, Cluster, expect, rows, run, until

SHARDS, KEYS, COSTLY = 2, 12, 1 if CONTROL else 1_000_000
EDITS = (
    "ALTER TABLE t ADD h text GENERATED ALWAYS AS (md5(repeat('abcdef', n))) STORED",
    "CREATE INDEX by_v ON t (v)",
)


class Story:
    def __init__(self):
        self.dice = random.Random(int(os.environ.get("SEED", "1")))
        self.cluster = Cluster(shards=SHARDS, replicas=3)
        self.production = self.cluster.connect()
        self.commits, self.own, self.seen = [[] for _ in range(SHARDS)], {}, Counter()
        self.numbers, self.cost, self.ended, self.writing = itertools.count(1), 1, False, threading.Lock()
        for table in "tu":
            rows(self.production, f"CREATE TABLE {table} (k int PRIMARY KEY, n int, v int, w int DEFAULT 7)")
        self.cluster.branch("other")
        self.cluster.branch("costly", *EDITS)

    def write(self):
        while not self.ended:
            table, key = random.choice("ttu"), random.randrange(KEYS)
            value = next(self.numbers) if random.random() < 0.9 else None
            statement = (
                f"INSERT INTO {table} VALUES ({key}, {self.cost}, {value})"
                " ON CONFLICT (k) DO UPDATE SET n = excluded.n, v = excluded.v"
                if value
                else f"DELETE FROM {table} WHERE k = {key}"
            )
            with self.writing:
                if rows(self.production, f"{statement} RETURNING k"):
                    [(shard, position)] = rows(self.production, "SELECT * FROM anabranch_last_commit()")
                    self.commits[shard].append((position, table, key, value))
            time.sleep(0.01)

    def status(self, branch="costly"):
        def whole():
            code, status = self.cluster.cli("branch", "status", branch)
            return code == 0 and len(status["shards"]) == SHARDS and status

        return until(whole, 60, "no status")

    def is_shed(self):
        return "fallen behind" in (self.status().get("problem") or "")

    def states(self, shard, table, first, last):
        """Yields the table's rows on a shard at each position from the first to the last."""
        state = {}
        for position, written, key, value in self.commits[shard]:
            if written == table and position <= last:
                if position > first:
                    yield dict(state)
                state[key] = value
        yield state

    def judge(self, branch="costly"):
        before = self.status(branch)
        reads = [
            (source[0], dict(self.cluster.sql(branch, f"SELECT k, v FROM {source}")))
            for source in ("t", "t WHERE v > 0 ORDER BY v", "u")
        ]
        after = self.status(branch)
        with self.writing:
            for shard, (early, late) in enumerate(zip(before["shards"], after["shards"])):
                first, last = early["applied_position"], late["applied_position"]
                self.seen["behind" if first == last < early["production_position"] else "moving"] += 1
                keys = {key for _, _, key, _ in self.commits[shard]}
                for table, shown in reads:
                    own = self.own if (branch, table) == ("costly", "t") else {}
                    states = [state | own for state in self.states(shard, table, first, last)]
                    if last < first or not any(all(shown.get(k) == state.get(k) for k in keys) for state in states):
                        raise Bug(f"{branch} shows {shown} of {table}, with shard {shard} at {first} to {last}")

    def catch_up(self):
        self.cost = 1
        self.cluster.must("branch", "wait", "costly", timeout=400)
        self.cluster.must("branch", "verify", "costly")

    def own_write(self):
        key, value = self.dice.randrange(KEYS), next(self.numbers)
        self.cluster.sql(
            "costly", f"INSERT INTO t VALUES ({key}, 1, {value}) ON CONFLICT (k) DO UPDATE SET v = {value}"
        )
        self.own[key] = value

    def reset(self):
        self.cluster.must("branch", "reset", "costly")
        self.own = {}

    def alter(self):
        self.cluster.sql("costly", f"ALTER TABLE t ADD g{next(self.numbers)} int GENERATED ALWAYS AS (v / 2) STORED")

    def merge(self, edit):
        name = f"m{next(self.numbers)}"
        self.cluster.branch(name, edit)
        self.cluster.merge(name)
        self.judge()
        return name

    def merge_and_rebase(self, edit=None):
        name = self.merge(edit or f"ALTER TABLE t ADD c{next(self.numbers)} int GENERATED ALWAYS AS (v / 3) STORED")
        self.cluster.must("merge", "finish", name)
        until(lambda: self.cluster.cli("branch", "rebase", "costly")[0] == 0, 60, "no rebase")

    def rewrite_its_table(self):
        self.merge_and_rebase("ALTER TABLE t ALTER w TYPE int USING w / 2")

    def rewrite_another_table(self):
        self.merge_and_rebase("ALTER TABLE u ALTER w TYPE int USING w / 2")

    def merge_and_revert(self):
        self.cluster.must("merge", "revert", self.merge("ALTER TABLE t ALTER w TYPE numeric"))

    def widen_and_revert(self):
        self.cluster.must("merge", "revert", self.merge("ALTER TABLE t ALTER w TYPE bigint"))

    def lose_leader(self, cluster="branch"):
        node = self.cluster.leader(cluster, self.dice.randrange(SHARDS))
        self.cluster.kill(node)
        self.cluster.start(node)
        self.cluster.all_up()

    def lose_productions_leader(self):
        with self.writing:
            self.lose_leader("production")

    def restart_all(self):
        for node in range(1, 4):
            self.cluster.kill(f"branch-{node}")
        self.cluster.must("up")

    def verify(self):
        self.cluster.must("branch", "verify", "costly")

    def pause(self):
        self.catch_up()
        self.cluster.must("branch", "pause", "costly")
        self.cost = COSTLY
        time.sleep(2)
        self.judge()
        self.cluster.must("branch", "resume", "costly")

    def drop(self):
        self.cluster.must("branch", "drop", "costly")
        self.own = {}
        self.cluster.branch("costly", *EDITS)

    def play(self, writer):
        steps = [self.reset, self.alter, self.verify, self.pause, self.drop, self.catch_up]
        steps += [self.merge_and_rebase, self.rewrite_its_table, self.rewrite_another_table]
        steps += [self.merge_and_revert, self.widen_and_revert]
        steps += [self.lose_leader, self.lose_productions_leader, self.restart_all]
        for _ in range(int(os.environ.get("ROUNDS", "1"))):
            for step in self.dice.sample(steps, len(steps)):
                if writer.done():
                    writer.result()
                self.cost = COSTLY
                until(lambda: CONTROL or self.is_shed(), 60, "the branch was not shed")
                self.own_write()
                self.judge()
                began = time.time()
                step()
                print(f"{step.__name__}: {time.time() - began:.1f} s, {dict(self.seen)}", flush=True)
                self.judge()
                self.judge("other")
        self.catch_up()
        self.judge()
        expect(self.is_shed(), False, "the branch is shed at the end")


def main():
    story = Story()
    try:
        story.play(ThreadPoolExecutor().submit(story.write))
    finally:
        story.ended = True


run(main)
