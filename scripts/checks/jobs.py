"""Finds the jobs of ./check, and says how each is run."""

import os
import re
import subprocess
from pathlib import Path

from .job import FIRST_TIER, LOGS, NODE_ARCHIVE, ROOT, Job

MAVEN = ["mvn", "-B", "--no-transfer-progress"]
# The nodes of these keep the product's own options, because they test memory, sizes, times or other releases.
PRODUCT_OPTIONS = (
    "^regressions/(crashes|waits)/|costly|timeout|full-disk|jdk-update|ipv6"
    "|^system/(released/|Bench|LargeCommit|LongGateway|RollingRestart|WorkerProcess)|Limits|Upgrade"
)
REAL_CLUSTER = "TestCluster|Migration(Tool)?Case"
THREE_REPLICAS = r"\b(start|upArguments|super)\(\w+, 3|ReleasedFolder|MigrationToolCase"
# A class is run as so many jobs, which share its methods. Each starts a cluster, so the methods must stand alone.
PARTS = {
    "system/CatalogFailoverTest": 2,
    "system/ConsoleTest": 3,
    "system/DamagedFilesTest": 3,
    "system/MergeLifeCycleTest": 2,
    "system/MovingReplicasTest": 2,
    "system/RollingUpgradeTest": 5,
    "system/ShardFailoverTest": 2,
    "system/TransactionsMatchPostgresTest": 2,
    "system/backup/BackupDrillTest": 2,
    "system/backup/BackupLifeTest": 2,
    "system/backup/BackupTroubleTest": 2,
    "system/backup/PastBranchTest": 2,
    "system/edits/RandomBranchesTest": 2,
    "system/edits/ValuesSurviveTest": 2,
    "system/released/ReleasedFolderTest": 6,
    "system/released/ReleasedMigrationsTest": 2,
    "simulation/cluster/ArrivingTablesSimulationTest": 3,
}


def class_path(module):
    target = ROOT / module / "target"
    return [target / "test-classes", target / "classes", *map(Path, (target / "class-path").read_text().split(":"))]


def junit(stage, part, module, selectors, options=(), path=None, **traits):
    files = LOGS / stage / part
    command = [Path(os.environ["JAVA_HOME"], "bin", "java"), "-ea", f"@{ROOT}/.mvn/test.options", *options]
    command += [f"-Danabranch.logs={files}", "-cp", ":".join(map(str, path or class_path(module)))]
    command += ["org.junit.platform.console.ConsoleLauncher", "execute", *selectors, f"--reports-dir={files}"]
    command += ["--fail-if-no-tests", "--disable-banner", "--disable-ansi-colors"]
    return Job(stage, part, command, ROOT / module, files / "TEST-junit-jupiter.xml", **traits)


def whole_module(stage, module, **traits):
    return junit(stage, module, module, ["--scan-class-path=target/test-classes"], **traits)


def faults():
    return whole_module("faults", "checker", heavy=True)


def shares(source, count):
    """Deals out the methods. The first share is all that the others lack, so none can be missed."""
    methods = sorted(set(re.findall(r"@(?:Test|ParameterizedTest)\b.*?\bvoid (\w+)\(", source, re.S)))
    count = min(count, len(methods))
    named = [f".*#({'|'.join(methods[first::count])})" for first in range(1, count)]
    return [[f"--exclude-methodname={some}" for some in named], *([f"--include-methodname={some}"] for some in named)]


def classes(stage, module):
    """Gives the part of each job's name, its selectors and its class's source."""
    sources = ROOT / module / "src/test/java"
    for file in sorted(sources.rglob("*Test.java")):
        words, source = file.relative_to(sources).with_suffix("").parts, file.read_text()
        part = "/".join(words[3:])
        filters = shares(source, PARTS.get(f"{stage}/{part}", 1))
        for number, share in enumerate(filters, 1):
            yield part + (f".{number}" if share else ""), [f"--select-class={'.'.join(words)}", *share], source


def system():
    """The launcher's jars come first, so that commands and nodes can start from archives of their classes."""
    build = (ROOT / "target/builds/current").resolve()
    path = [build / "*", *(entry for entry in class_path("system-tests") if not (build / entry.name).exists())]
    archives = [f"-Danabranch.archive={archive}" for archive in build.glob("*.jsa")]
    for part, selectors, source in classes("system", "system-tests"):
        brief = bool(re.search(REAL_CLUSTER, source)) and not re.search(PRODUCT_OPTIONS, f"system/{part}")
        heavy = bool(re.search(THREE_REPLICAS, source))
        options = [*archives, FIRST_TIER, "-XX:ReservedCodeCacheSize=240m"] if brief else archives
        yield junit("system", part, "system-tests", selectors, options, path, brief_nodes=brief, heavy=heavy)


def simulations(seeds):
    options = ["@test.options", *([f"-Dseeds={seeds}"] if seeds else [])]
    for part, selectors, _ in classes("simulation", "simulation"):
        yield junit("simulation", part, "simulation", selectors, options)


def regressions(also):
    checked = subprocess.check_output(["scripts/regressions", "--list"], cwd=ROOT, text=True).split()
    for name in sorted({*checked, *also}):
        brief = not re.search(PRODUCT_OPTIONS, f"regressions/{name}")
        yield Job("regressions", name, ["scripts/regressions", f"regressions/{name}.py"], brief_nodes=brief)


def units():
    tested = {file.relative_to(ROOT).parts[0] for file in ROOT.glob("*/src/test/java/**/*Test.java")}
    return [whole_module("unit", module) for module in sorted(tested - {"simulation", "system-tests", "checker"})]


def java_files(names):
    return f".*/({'|'.join(sorted(names))})[.]java"


def static(only):
    """Checks these Java files, or all if none are named."""
    spotless, strict = [], []
    if only:
        names = {Path(file).stem for file in only}
        # Error Prone can only be told which files to leave out.
        others = {file.stem for file in ROOT.glob("*/src/*/java/**/*.java")} - names
        spotless = [f"-DspotlessFiles={java_files(names)}"]
        strict = [f"-Derrorprone.scope=-XepExcludedPaths:{java_files(others)}"]
    maven = [*MAVEN, "--fail-at-end"]
    return [
        Job("static", "lint", ["scripts/lint"]),
        Job("static", "format", [*maven, "-T4", *spotless, "spotless:check"]),
        Job("static", "error-prone", [*maven, "-T2", *strict, "-Dbuild.folder=target/strict", "test-compile"]),
    ]


def compilation():
    goals = ["clean", "package", "dependency:build-classpath", "-Dmdep.outputFile=target/class-path"]
    return Job("build", "maven", [*MAVEN, "-T1C", "-Dquick", "-DskipTests", *goals])


def launcher():
    return Job("build", "launcher", ["./anabranch", "--version"])


def node_archive():
    return Job("build", "node-archive", ["scripts/checks/node-archive", NODE_ARCHIVE])
