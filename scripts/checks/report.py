"""What a run of ./check leaves behind: a summary, each job's times, and the logs of failures."""

import re
import shutil
import time

from .job import LINES_SHOWN, LOGS, ROOT

KNOWN_SECONDS = ROOT / ".ci/seconds"
FAILED_RUNS = ROOT / ".check-failed"
FAILED_RUNS_KEPT = 10


def known_seconds():
    return {name: int(seconds) for seconds, _, name in map(str.split, KNOWN_SECONDS.read_text().splitlines())}


def write_seconds(results):
    by_time = sorted(results, key=lambda result: -result.seconds)
    lines = [f"{result.seconds} {result.processor_seconds} {result.job.name}\n" for result in by_time]
    (LOGS / KNOWN_SECONDS.name).write_text("".join(lines))


def keep_logs(jobs):
    """The next run empties the folder of logs, and a rare failure may not come again."""
    kept = FAILED_RUNS / time.strftime("%Y-%m-%dT%H-%M-%S")
    for job in jobs:
        folder = kept / job.name
        folder.mkdir(parents=True, exist_ok=True)
        shutil.copy(job.log, folder)
        if job.files.exists():
            shutil.copytree(job.files, folder, dirs_exist_ok=True)
    for old in sorted(FAILED_RUNS.iterdir())[:-FAILED_RUNS_KEPT]:
        shutil.rmtree(old)
    return kept


def excerpt(lines):
    """A failure's reason follows its story, which can be long, and the frames of libraries say little."""
    lines = [line[:400] for line in lines if not re.match(r"\s+at (?!io\.anabranch)", line)]
    return lines if len(lines) <= LINES_SHOWN else [*lines[:10], "...", *lines[10 - LINES_SHOWN :]]


def print_stages(results):
    print(f"\n{'stage':12} {'jobs':>4} {'failed':>6} {'from':>7} {'until':>7} {'summed':>8} {'processor':>9}  longest")
    start = results[0].start
    for stage in dict.fromkeys(result.job.stage for result in results):
        own = [result for result in results if result.job.stage == stage]
        longest = max(own, key=lambda result: result.seconds)
        print(
            f"{stage:12} {len(own):4} {sum(not result.passed for result in own):6}",
            f"{min(result.start for result in own) - start:5.0f} s {max(result.end for result in own) - start:5.0f} s",
            f"{sum(result.seconds for result in own):6} s {sum(result.processor_seconds for result in own):7} s ",
            f"{longest.job.part}, {longest.seconds} s",
        )


def summarize(results):
    failed = [result for result in results if not result.passed]
    failures = [(result.job, *failure) for result in failed for failure in result.failures()]
    for job, name, lines in failures:
        print(f"\n--- {name} ({job.log.relative_to(ROOT)})", *excerpt(lines), sep="\n")
    print_stages(results)
    write_seconds(results)
    logs = keep_logs([result.job for result in failed]) if failed else LOGS
    print(*(f"\nFAILED {name}" for _, name, _ in failures), sep="")
    minutes = (time.monotonic() - results[0].start) / 60
    print(f"{'Failed' if failures else 'Passed'} in {minutes:.1f} minutes. Logs: {logs}")
    # A job without a report counts as one test.
    tests = sum(len(result.tests()) or 1 for result in results)
    skipped = sum(case.find("skipped") is not None for result in results for case in result.tests())
    print(f"{tests - len(failures) - skipped} passed, {len(failures)} failed, {skipped} skipped")
    return 1 if failures else 0
