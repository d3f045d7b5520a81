"""Chooses the jobs that a change is most likely to break."""

import re
import subprocess
from pathlib import PurePath

from .job import ROOT

# The slow jobs that aim at each module. Every cluster runs nearly all modules, so this is a choice and no proof.
MERGES = "MergeRequest|MergeLifeCycle|system/Revert|EveryEdit|StorySim"
QUERIES = "MatchesPostgres|(Functions|Statements|Texts|Times)MatchPostgres|clients/Joins|StorySim"
AIMED_AT = {
    "base": "faults/|/ClusterSim|OverloadSim|WorkerProcess|Lifecycle",
    "model": f"{QUERIES}|edits/.*Postgres|ValuesSurvive|ReleasedKeys",
    "sql": f"{QUERIES}|edits/.*Postgres|clients/Dump|regressions/sql/",
    "query": f"{QUERIES}|clients/(RowLocks|OneInstant|RelatedTables)|regressions/sql/",
    "merge": f"{MERGES}|system/edits/",
    "net": "faults/|/ClusterSim|SilentSeedSim|Deployment|Lifecycle|RollingRestart",
    "raft": "faults/|simulation/raft/|/(Cluster|Move|Healing)Sim|MovingReplicas|DamagedFiles",
    "store": "/ClusterSim|StorySim|system/shard/|DamagedFiles|LostSeed|ReleasedFolder",
    "protocol": "/ClusterSim|StorySim|system/shard/|Upgrade",
    "backup": "system/backup/|Archiver",
    "shard": "/(Cluster|Key|CommitOrder|SnapshotWrites)Sim|StorySim|system/shard/|ShardFailover|Transactions",
    "branching": "StorySim|Seed|Arriving|CatchUp|system/(Branch|FedRows|backup/Past)|Misfits|regressions/branches/",
    "gateway": f"{QUERIES}|system/clients/(?!Migration)|Sessions|GatewayLimits|regressions/(access|clients|writes)/",
    "api": "AccessControl|Console|Deployment|MergeRequest|Lifecycle",
    "catalog": f"{MERGES}|(Revert|History)Sim|CatalogFailover|system/Branch|Console|AccessControl|Migration|ContentTypes|regressions/merges/",
    "node": "faults/|Lifecycle|Deployment|Metrics|Rolling|MovingReplicas|WorkerProcess|regressions/replicas/",
    "bench": "BenchTest|TextsMatchPostgres",
    "importer": "system/Import",
    "cli": "AccessControl|Import|Backfill|Deployment|Lifecycle|MergeLifeCycle|Migration|ContentTypes|RollingRestart|regressions/merges/",
    "testkit": "^system/",
    "simulation": "^simulation/",
    "checker": "^faults/",
}
AFTER_ANY_SOURCE = "ModuleBoundaries|ReleasedBytes"
READ_BY = {
    r"(.*/)?pom\.xml|\.mvn/.*|anabranch|check|scripts/(stages|build\.sh|jdk\.sh|checks/.*)": ".",
    r"regressions/\w+\.py|scripts/regressions": "^regressions/",
    r"system-tests/src/test/resources/released/.*": "^system/released/",
    r"system-tests/src/test/resources/(?!released/).*": "^system/(clients/|.*Postgres)",
    r"simulation/test\.options": "^simulation/",
    r"docs/commands\.md": "^unit/cli",
    r"docs/operating\.md|deploy/.*": "^unit/api|Metrics",
    r"docs/past\.md": "PastBranch",
    r"examples/.*": "AccessControl",
}
STAGES = {"system-tests": "system", "simulation": "simulation"}


def git(*arguments):
    return subprocess.check_output(["git", *arguments], cwd=ROOT, text=True).rstrip("\n")


def dependents(module):
    """Gives the module, and all that are built on it."""
    users = [pom.parent.name for pom in ROOT.glob("*/pom.xml") if f">anabranch-{module}<" in pom.read_text()]
    return {module}.union(*(dependents(user) for user in users if user != module))


def tests_using(file):
    """Gives the test classes of the file's module that name its class, directly or through others."""
    sources = {source.stem: source.read_text() for source in (ROOT / file.parts[0] / "src/test/java").rglob("*.java")}
    reached, new = set(), {file.stem}
    while new:
        reached |= new
        named = re.compile(rf"\b({'|'.join(new)})\b")
        new = {name for name, text in sources.items() if name not in reached and named.search(text)}
    return [name for name in reached if name.endswith("Test")]


def patterns(path):
    file = PurePath(path)
    module = file.parts[0]
    yield from (jobs for files, jobs in READ_BY.items() if re.fullmatch(files, path))
    if file.suffix == ".java":
        yield "^static/(format|error-prone)"
    elif file.suffix != ".md":
        yield "^static/lint"
    if re.fullmatch(r"regressions/\w+/.*\.py", path):
        yield f"^{re.escape(path.removesuffix('.py'))}$"
    if path.startswith(f"{module}/src/main/"):
        yield from (f"^unit/{user}$" for user in dependents(module))
        yield f"{AIMED_AT.get(module, '.')}|{AFTER_ANY_SOURCE}"
    elif module in STAGES and file.suffix == ".java":
        yield from (rf"^{STAGES[module]}/(.*/)?{test}\b" for test in tests_using(file))
    elif path.startswith(f"{module}/src/test/"):
        yield "^faults/" if module == "checker" else f"^unit/{module}$"


class Change:
    """All that differs in the working tree from where HEAD left the base."""

    def __init__(self, base):
        names = git("diff", "-z", "--name-only", "--no-renames", git("merge-base", base, "HEAD"))
        names += git("ls-files", "-z", "--others", "--exclude-standard")
        paths = list(filter(None, names.split("\0")))
        present = [path for path in paths if (ROOT / path).exists()]
        chosen = {pattern for path in paths for pattern in patterns(path)}
        self.pattern = "|".join(sorted(chosen))
        self.java = [] if "." in chosen else [path for path in present if path.endswith(".java")]
        self.scripts = [match[1] for path in present if (match := re.fullmatch(r"regressions/(\w+/.*)\.py", path))]
