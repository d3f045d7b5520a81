"""One command of ./check, and how it ended."""

import os
import subprocess
import time
from dataclasses import dataclass
from pathlib import Path
from xml.etree import ElementTree

ROOT = Path(__file__).resolve().parents[2]
LOGS = ROOT / ".check"
SECONDS_OF_A_JOB = 1800
# A job that lives on spare time may take as long as the whole run.
SECONDS_IN_STAGE = {"static": 3600, "simulation": 3600}
LINES_SHOWN = 60
NODE_ARCHIVE = ROOT / "target/nodes.jsa"
FIRST_TIER = "-XX:TieredStopAtLevel=1"


def brief_node_options():
    # On full processors a compiler that gives way hardly runs, and its node goes on interpreting.
    options = f"{FIRST_TIER} -XX:ThreadPriorityPolicy=0"
    # The collector of shard nodes and gateways has no compressed pointers, and so neither has the archive.
    return (
        f"{options} -XX:SharedArchiveFile={NODE_ARCHIVE} -XX:-UseCompressedOops" if NODE_ARCHIVE.exists() else options
    )


@dataclass(frozen=True)
class Job:
    stage: str
    part: str
    command: list
    folder: Path = ROOT
    # A test that ends its JVM with status 0 shows only by the lack of this file.
    report: Path | None = None
    # Its nodes are set up to start quickly, and not to run fast.
    brief_nodes: bool = False
    # Its clusters have three replicas, and keep about three cores busy.
    heavy: bool = False

    @property
    def name(self):
        return f"{self.stage}/{self.part}"

    @property
    def log(self):
        return LOGS / f"{self.name}.log"

    @property
    def files(self):
        """The folder of its report and its nodes' logs."""
        return LOGS / self.name

    def run(self, port=0, cores=None):
        self.log.parent.mkdir(parents=True, exist_ok=True)
        seconds = SECONDS_IN_STAGE.get(self.stage, SECONDS_OF_A_JOB)
        pinned = ["taskset", "-c", ",".join(map(str, cores))] if cores else []
        limit = ["timeout", "--verbose", "--foreground", "--kill-after=120", str(seconds)]
        nodes = {"ANABRANCH_JAVA_OPTIONS": brief_node_options()} if self.brief_nodes else {}
        start = time.monotonic()
        with self.log.open("w") as log:
            process = subprocess.Popen(
                [ROOT / "scripts/checks/metered", *pinned, *limit, *self.command],
                cwd=self.folder,
                env={**os.environ, **nodes, "PORT": str(port)},
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
            )
            _, ending, usage = os.wait4(process.pid, 0)
            status = process.returncode = os.waitstatus_to_exitcode(ending)
            finished = self.report is None or self.report.exists()
            print(f"Ended with status {status}{'' if finished else ', before all tests had run'}.", file=log)
        result = Result(self, status == 0 and finished, start, time.monotonic(), round(usage.ru_utime + usage.ru_stime))
        word = "ok" if result.passed else "FAILED"
        print(f"{word:6} {result.seconds:4} s {result.processor_seconds:5} cpu-s  {self.name}\n", end="", flush=True)
        return result


@dataclass(frozen=True)
class Result:
    job: Job
    passed: bool
    start: float
    end: float
    processor_seconds: int

    @property
    def seconds(self):
        return round(self.end - self.start)

    def tests(self):
        report = self.job.report
        return list(ElementTree.parse(report).iter("testcase")) if report and report.exists() else []

    def failures(self):
        """Gives the name and the account of each failed test, or else of the job itself."""
        tests = [
            (f"{self.job.name}: {case.get('classname').split('.')[-1]}.{case.get('name')}", failure.text.splitlines())
            for case in self.tests()
            for failure in case
            if failure.tag in ("failure", "error")
        ]
        return tests or [(self.job.name, self.job.log.read_text(errors="replace").splitlines()[-LINES_SHOWN:])]
