"""Prints where a cycle's time went, as Markdown: table.py CLUSTER_FILE RESULTS PART

RESULTS holds every machine's files: the nodes' logs, what scripts/scale measured, and the report on that part.
"""

import json
import math
import re
import sys
import tomllib
from collections import Counter, defaultdict
from datetime import datetime
from pathlib import Path
from statistics import mean, median

# The cheapest builder that was tried took so long for a row, where zlib packed 56 MB/s on one core.
# See journal/where-the-time-goes-in-0.5.0.md.
LEAST_SECONDS_A_ROW, AT_ZLIB_MB_S = 0.62e-6, 56
LAST_NAMED = 5
SEEDING = r"Seeding shard (\d+) with (\d+) bytes from (?!rehearsal)"
SEEDED = r"Shard (\d+) has its whole seed(?!.* rehearsal-)"
BUILT = r"Built \d+ trees from (\d+) rows .*/shard-(\d+)/"
HANDOVER = r"hands over to production\S+ for (\w+)"


def at(values, share):
    return sorted(values)[max(0, math.ceil(share * len(values)) - 1)]


def lines(file):
    """The last line may be half written."""
    return file.read_text(errors="replace").split("\n")[:-1]


def show(title, heads, rows):
    def cell(value):
        return f"{value:,.{2 if abs(value) < 10 else 1}f}" if isinstance(value, float) else str(value)

    print(f"\n## {title}\n")
    for row in [heads, ["---"] * len(heads), *rows]:
        print("|", " | ".join(map(cell, [*row, *[""] * (len(heads) - len(row))])), "|")


class Machine:
    def __init__(self, results, host):
        self.limits = {
            key: value for line in lines(results / f"{host}.limits") for key, value in json.loads(line).items()
        }
        self.samples = [json.loads(line) for line in lines(results / f"{host}.samples")]

    def use(self, start, end):
        """Gives mean cores, and bytes and packets a second."""
        samples = [sample for sample in self.samples if sample["end"] > start and sample["start"] < end]
        # On a starved machine a sample can span several seconds.
        seconds = sum(sample["end"] - sample["start"] for sample in samples)
        found = Counter()
        for sample in samples:
            found.update({**sample["cpu"], **sample["threads"], **sample["net"]})
            found["java"] += sum(sample["threads"].values())
        found["sending"] = max(0, found["busy"] - found["java"])
        return defaultdict(float, {key: value / seconds for key, value in found.items() if samples})


class Node:
    def __init__(self, results, entry, machine):
        self.id, self.machine, self.job = entry["id"], machine, entry["id"].rsplit("-", 1)[0]
        dated = (line.split(" ", 1) for line in lines(results / f"{self.id}.log") if re.match(r"\d{4}-\S+Z ", line))
        self.log = [(datetime.fromisoformat(time).timestamp(), text) for time, text in dated]


class Cycle:
    def __init__(self, cluster_file, results, part):
        entries = tomllib.loads(cluster_file.read_text())["node"]
        machines = {host: Machine(results, host) for host in {entry["host"] for entry in entries}}
        self.nodes = [Node(results, entry, machines[entry["host"]]) for entry in entries]
        self.result = json.loads((results / f"{part}.json").read_text())
        self.phases = {p["name"]: (p["start_millis"] / 1e3, p["end_millis"] / 1e3) for p in self.result["phases"]}
        self.shards = len({change["replicas"]["shard"] for change in self.result["shards"]})
        self.rows = max(phase["rows"] for phase in self.result["phases"] if phase["name"] == "merge") / self.shards
        self.null_writes = [line.split() for file in results.glob("*.null") for line in lines(file)]

    def machines(self, job):
        return {node.machine for node in self.nodes if node.job == job}

    def logged(self, job, pattern, start, end):
        return [
            (time, found, node)
            for node in self.nodes
            if node.job == job
            for time, text in node.log
            if start <= time <= end and (found := re.search(pattern, text))
        ]

    def finishes(self, name):
        """Gives for each shard when it had done a phase's work, and the node that it had waited for."""
        start, end = self.phases[name]
        by_shard = defaultdict(dict)
        job = "production" if name == "merge" else "branch"
        for time, found, node in self.logged(job, SEEDED if name == "branch" else BUILT, start, end + 1):
            if name == "branch" or int(found[1]) > self.rows / 2:
                by_shard[found.groups()[-1]][node] = time
        # A merge needs a shard's second replica, and a branch its first.
        ranked = [sorted((time, node.id, node) for node, time in times.items()) for times in by_shard.values()]
        return sorted(replicas[: 2 if name == "merge" else 1][-1] for replicas in ranked)

    def limit(self, name):
        """The copy is bound by the link, and a build by the cores that the load leaves on the usual machine."""
        machines = self.machines("production" if name == "merge" else "branch")
        each = math.ceil(self.shards / len(machines))
        if name == "branch":
            size = median(int(found[2]) for _, found, _ in self.logged("branch", SEEDING, *self.phases[name]))
            return each * size / 1e6 / median(machine.limits["receive_mb_s"] for machine in machines)
        speed = median(machine.limits["zlib_mb_s"] for machine in machines) / AT_ZLIB_MB_S
        spare = median(machine.use(*self.phases["idle"])["idle"] for machine in machines)
        builds = math.ceil(3 * self.shards / len(machines)) if name == "merge" else each
        return builds * self.rows * LEAST_SECONDS_A_ROW / speed / max(spare, 0.1)

    def groups(self, time):
        leaders = {
            change["replicas"]["shard"]: change["replicas"]["leaders"][0]
            for change in self.result["shards"]
            if change["millis"] / 1e3 <= time and change["replicas"]["leaders"]
        }
        leading = {node.machine for node in self.nodes if node.id in leaders.values()}
        return {
            "a leader": leading,
            "a follower": self.machines("production") - leading,
            "a branch machine": self.machines("branch"),
            "a gateway": self.machines("production-gateway"),
        }


def show_machines(cycle):
    names = {
        "zlib_mb_s": "one core, zlib, MB/s",
        "write_mb_s": "disk, direct writes, MB/s",
        "sync_ms": "a sync, ms",
        "receive_mb_s": "into a branch machine, MB/s",
    }
    machines = {node.machine for node in cycle.nodes}
    values = {name: [m.limits[key] for m in machines if key in m.limits] for key, name in names.items()}
    rows = [[name, min(found), median(found), max(found)] for name, found in values.items()]
    show("The machines", ["", "least", "median", "most"], rows)


def show_phases(cycle, finishes):
    rows = []
    for name, ends in finishes.items():
        start, end = cycle.phases[name]
        times = [time - start for time, _, _ in ends]
        spread = [at(times, 0.5), at(times, 0.9), max(times), max(times) - at(times, 0.9)] if times else [""] * 4
        rows.append([name, end - start, cycle.limit(name), *spread, f"{len(times)} of {cycle.shards}"])
    rows.append(["swap", cycle.phases["swap"][1] - cycle.phases["swap"][0]])
    rows.append(["the cycle", sum(row[1] for row in rows), sum(row[2] for row in rows[:-1])])
    show("Phases", ["seconds", "took", "limit", "half", "90%", "the last", "long tail", "shards seen"], rows)


def show_use(cycle, finishes):
    keys = ["java", "worker", "compiler", "rocksdb", "sending", "disk", "host", "idle"]
    heads = ["computing", "the worker", "the compiler", "RocksDB", "sending", "on disk", "taken by the host", "waiting"]
    rows, last = [], []
    for name, (start, end) in cycle.phases.items():
        ends = finishes.get(name, [])
        until = at([time for time, _, _ in ends], 0.9) if ends else end
        for group, machines in cycle.groups((start + until) / 2).items():
            if uses := [machine.use(start, until) for machine in machines]:
                net = [mean(use[way] for use in uses) / 1e6 for way in ("in", "out")]
                rows.append([f"{name}: {group}", *(mean(use[key] for use in uses) for key in keys), *net])
        for time, _, node in ends[-LAST_NAMED:]:
            use, speed = node.machine.use(start, time), node.machine.limits["zlib_mb_s"]
            last.append([f"{name}: {node.id}", *(use[key] for key in keys), time - start, speed])
    show("Mean cores, up to the 90%", ["", *heads, "MB/s in", "MB/s out"], rows)
    print("\n*Computing* is all of Java, and the next three are parts of it. *Sending* is all other busy time.")
    show("The last ones", ["", *heads, "ended after, s", "zlib, MB/s"], last)


def show_writes(cycle, report):
    rows = []
    for phase in report["phases"]:
        if phase["name"] in cycle.phases:
            start, end = cycle.phases[phase["name"]]
            answers = [took for time, took in cycle.null_writes if start <= float(time) <= end]
            null = [float(took) for took in answers if took != "lost"]
            moves = Counter(found[1].lower() for _, found, _ in cycle.logged("production", HANDOVER, start, end))
            rows.append(
                [
                    phase["name"],
                    phase["writes"]["p50_ms"],
                    phase["single_rows"]["p99_ms"],
                    at(null, 0.99) if null else "",
                ]
                + [phase["transfers"]["p99_ms"], phase["writes"]["max_ms"], phase["slow_writes"], phase["errors"]]
                + [f"{sum(ms > 300 for ms in null)} and {answers.count('lost')} of {len(answers)}"]
                + [", ".join(f"{count} for {reason}" for reason, count in moves.items())]
            )
    heads = ["ms", "typical", "one row, p99", "the null write's p99", "transfers, p99", "slowest", "over 300", "failed"]
    show("Writes", [*heads, "null writes over 300, and lost", "handovers"], rows)


def main(cluster_file, results, part):
    cycle = Cycle(Path(cluster_file), Path(results), part)
    finishes = {name: cycle.finishes(name) for name in ("branch", "alter", "merge")}
    show_machines(cycle)
    show_phases(cycle, finishes)
    show_use(cycle, finishes)
    show_writes(cycle, json.loads(Path(results, "report.json").read_text()))


if __name__ == "__main__":
    main(*sys.argv[1:])
