"""A throwaway cluster and a throwaway PostgreSQL for the scripts in this folder.

Run a script from a checkout, or set ANABRANCH_HOME. PORT is the first of the 100 ports that it may use.
A script exits 0 if the product is right, 1 if the bug shows, and 2 if the script itself failed.
With the argument `control` it leaves the trigger out, and must then exit 0.
"""
import collections
import contextlib
import glob
import http.client
import json
import os
import select
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from urllib.parse import urlparse

import psycopg2

HOME = os.path.abspath(os.environ.get("ANABRANCH_HOME", "."))
PORT = int(os.environ.get("PORT", "19000"))
CONTROL = "control" in sys.argv[1:]
LAST = "0.5.0"
_open = []


class Bug(Exception):
    """The product broke a promise."""


def expect(got, right, what):
    if got != right:
        raise Bug(f"{what}: got {got!r}, right is {right!r}")


def until(check, seconds, what):
    """Polls until `check` gives something true, and returns that."""
    end = time.time() + seconds
    while time.time() < end:
        found = check()
        if found:
            return found
        time.sleep(0.3)
    raise TimeoutError(what)


def rows(connection, *statements):
    """Runs the statements in order, and gives the last one's rows."""
    with connection.cursor() as cursor:
        for statement in statements:
            cursor.execute(statement)
        return cursor.fetchall() if cursor.description else None


def released(name):
    """The folder of an earlier release, such as LAST, to be a cluster's home."""
    return subprocess.check_output([f"{HOME}/scripts/released-build", name], text=True).strip()


def shard_node(name, port, memory="512MB"):
    """The text that adds a node such as `production-2` to a cluster's file."""
    where = f"host = '127.0.0.1'\nport = {port}\nmemory = '{memory}'\n"
    return f"\n[[node]]\nid = '{name}'\ncluster = '{name.split('-')[0]}'\nrole = 'shard'\n{where}"


class Cluster:
    """Nodes: production-N, branch-N, catalog-N, production-gateway-N and branch-gateway-N, each N from 1."""

    host = "127.0.0.1"

    def __init__(
        self,
        shards=2,
        replicas=1,
        gateways=1,
        memory="768MB",
        retention="4GB",
        home=HOME,
        port=PORT,
        host="127.0.0.1",
        bind=None,
    ):
        self.host = f"[{host}]" if ":" in host else host
        self.home, self.port, self.urls = home, port, {}
        self.dir = tempfile.mkdtemp(prefix="anabranch-repro-")
        _open.append(self)
        nodes = [(f"{c}-{i + 1}", c, "shard", None) for c in ("production", "branch") for i in range(replicas)]
        nodes += [
            (f"{c}-gateway-{i + 1}", c, "gateway", port + at + i)
            for c, at in (("production", 0), ("branch", 5))
            for i in range(gateways)
        ]
        nodes += [(f"catalog-{i + 1}", "control", "catalog", port + 10 + i) for i in range(replicas)]
        text = f"version = 1\nshards = {shards}\nreplicas = {replicas}\nlog_retention = '{retention}'\n"
        for n, (name, cluster, role, client) in enumerate(nodes):
            size = {"shard": memory, "gateway": "512MB", "catalog": "384MB"}[role]
            text += f"\n[[node]]\nid = '{name}'\ncluster = '{cluster}'\nrole = '{role}'\nhost = '{host}'\n"
            text += f"bind = '{bind}'\n" if bind else ""
            text += f"port = {port + 20 + 2 * n}\nmemory = '{size}'\n" + (f"client_port = {client}\n" if client else "")
        with open(f"{self.dir}/cluster.toml", "w") as file:
            file.write(text)
        subprocess.run(
            [f"{home}/anabranch", "config", "credentials", f"{self.dir}/cluster.toml"], check=True, capture_output=True
        )
        self.must("up")

    def cli(self, *words, timeout=240, env=None):
        """Gives the exit code and the JSON answer, or the plain text if there is none."""
        done = subprocess.run(
            [f"{self.home}/anabranch", *words, "--dir", self.dir, "--json"],
            capture_output=True,
            text=True,
            timeout=timeout,
            env={**os.environ, **(env or {})},
        )
        try:
            return done.returncode, json.loads(done.stdout)
        except ValueError:
            return done.returncode, done.stdout + done.stderr

    def must(self, *words, **options):
        code, answer = self.cli(*words, **options)
        if code:
            raise RuntimeError(f"{' '.join(words)} exited {code}: {answer}")
        return answer

    def api(self, method, path):
        """Asks the first catalog node, which is much quicker than starting the command line."""
        with open(f"{self.dir}/credentials/admin.token") as file:
            headers = {"Authorization": f"Bearer {file.read().strip()}"}
        with contextlib.closing(http.client.HTTPConnection(self.host, self.port + 10, timeout=60)) as server:
            server.request(method, f"/api/v1{path}", None, headers)
            return json.load(server.getresponse())

    def admits_branch(self, name):
        """Creates a branch, unless that is refused."""
        operation = self.api("POST", f"/branches/{name}")
        while operation.get("finished") is False:
            operation = self.api("GET", f"/operations/{operation['id']}")
        return "finished" in operation

    def url(self, database="production", gateway=1):
        if database not in self.urls:
            self.urls[database] = urlparse(self.must("url", database)["url"])
        url, port = self.urls[database], self.port + gateway - 1 + (0 if database == "production" else 5)
        return f"postgresql://{url.username}:{url.password}@{self.host}:{port}/{database}"

    def connect(self, database="production", gateway=1):
        connection = psycopg2.connect(self.url(database, gateway), connect_timeout=30)
        connection.autocommit = True
        return connection

    def sql(self, database, *statements):
        connection = self.connect(database)
        try:
            return rows(connection, *statements)
        finally:
            connection.close()

    def branch(self, name, *statements):
        self.must("branch", "create", name)
        if statements:
            self.sql(name, *statements)

    def merge(self, name, *options):
        if self.cli("merge", "request", name)[0] == 3:
            self.must("merge", "request", name, "--without-rows")
        self.must("merge", "approve", name)
        return self.must("merge", "apply", name, *options)

    def refuses_new_key(self, branch, statement=None):
        """DDL, or else a rebase, must be refused because own writes hide rows."""
        try:
            answer = self.sql(branch, statement) if statement else self.cli("branch", "rebase", branch)
        except psycopg2.errors.ObjectNotInPrerequisiteState as refusal:
            answer = refusal
        if f"branch reset {branch} --table" not in str(answer):
            raise Bug(f"{statement or 'the rebase'} gave {answer}, right is a refusal")

    def nodes(self):
        return self.cli("status")[1]["nodes"]

    def leader(self, cluster="production", shard=0):
        """The leader's id. The catalog's cluster is `control`."""
        return until(
            lambda: next(
                (
                    n["id"]
                    for n in self.nodes()
                    if n["cluster"] == cluster and any(s["shard"] == shard and s["leader"] for s in n.get("shards", []))
                ),
                None,
            ),
            60,
            "no leader",
        )

    def all_up(self, seconds=120):
        until(lambda: all(n["up"] for n in self.nodes()), seconds, "not all nodes are up")

    def pids(self, node=None):
        """Only processes that were started on this cluster's own file."""
        found = []
        for path in glob.glob("/proc/[0-9]*/cmdline"):
            try:
                with open(path) as file:
                    words = file.read().split("\0")
            except (OSError, ValueError):
                continue
            if f"{self.dir}/cluster.toml" in words and "node" in words and (node is None or node in words):
                found.append(int(path.split("/")[2]))
        return found

    def peak_megabytes(self, node):
        """The most that a node has kept resident, without the files that it has mapped."""
        with open(f"/proc/{self.pids(node)[0]}/status") as file:
            sizes = {line.split(":")[0]: int(line.split()[1]) for line in file if line.endswith(" kB\n")}
        return (sizes["VmHWM"] - sizes["RssFile"]) >> 10

    def send(self, node, number):
        for pid in self.pids(node):
            try:
                os.kill(pid, number)
            except ProcessLookupError:
                pass

    def kill(self, node=None, number=signal.SIGKILL):
        """Ends one node, or all, and waits until it is gone. A dying process has no arguments, but keeps its ports."""
        with contextlib.ExitStack() as handles:
            exits, count = select.poll(), 0
            for pid in self.pids(node):
                with contextlib.suppress(ProcessLookupError):
                    handle = os.pidfd_open(pid)
                    handles.callback(os.close, handle)
                    exits.register(handle)
                    count += 1
            self.send(node, number)
            until(lambda: len(exits.poll(0)) == count, 90, f"{node} did not exit")

    def start(self, node, env=None):
        self.must("start-node", node, env=env)

    def data(self, node):
        return f"{self.dir}/data/{node}"

    def print_logs(self):
        """Prints the end of each node's log. Those that do not run come last, and at more length."""
        logs = {os.path.basename(path)[: -len(".log")]: path for path in glob.glob(f"{self.dir}/logs/*.log")}
        for is_dead, node in sorted((not self.pids(node), node) for node in logs):
            with open(logs[node], errors="replace") as log:
                lines = collections.deque((line for line in log if not line.startswith("\t")), 8 if is_dead else 2)
            print(f"{node} {'does not run' if is_dead else 'runs'}. Its log ends:")
            print(*(f"    {line[:300].rstrip()}" for line in lines), sep="\n", flush=True)

    def close(self):
        self.kill()
        if os.environ.get("KEEP"):
            print(f"kept {self.dir}", file=sys.stderr)
        else:
            shutil.rmtree(self.dir, ignore_errors=True)


class Postgres:
    """A real PostgreSQL to compare with."""

    def __init__(self, port=PORT + 99):
        self.bin = sorted(glob.glob("/usr/lib/postgresql/*/bin"))[-1]
        self.dir, self.url = (
            tempfile.mkdtemp(prefix="postgres-repro-"),
            f"postgresql://postgres@127.0.0.1:{port}/postgres",
        )
        self.user = "postgres" if os.geteuid() == 0 else None
        if self.user:
            shutil.chown(self.dir, self.user)
        _open.append(self)
        self.run("initdb", "-U", "postgres", "-A", "trust", "-E", "UTF8", "--locale=C", "--no-sync")
        self.run(
            "pg_ctl",
            "-w",
            "-l",
            f"{self.dir}/log",
            "-o",
            f"-p {port} -k {self.dir} -c fsync=off -c timezone=UTC",
            "start",
        )

    def run(self, program, *words, check=True):
        subprocess.run(
            [f"{self.bin}/{program}", "-D", f"{self.dir}/data", *words],
            user=self.user,
            cwd=self.dir,
            check=check,
            capture_output=True,
        )

    def connect(self):
        connection = psycopg2.connect(self.url)
        connection.autocommit = True
        return connection

    def close(self):
        self.run("pg_ctl", "-m", "immediate", "stop", check=False)
        shutil.rmtree(self.dir, ignore_errors=True)


def compare_with_postgres(setup, cases, may_refuse=True):
    """Each case must give PostgreSQL's rows, or perhaps 0A000. It is a session, with semicolons between statements."""

    def answer(server, case):
        with contextlib.closing(server.connect()) as connection:
            try:
                return [tuple(map(str, row)) for row in rows(connection, *case.split(";"))]
            except psycopg2.Error as error:
                return error.pgcode or "a closed connection"

    ours, theirs = Cluster(), Postgres()
    rows(ours.connect(), *setup), rows(theirs.connect(), *setup)
    wrong = 0
    for case in cases:
        got, right = answer(ours, case), answer(theirs, case)
        assert isinstance(right, list), (case, right)
        if got != right and not (may_refuse and got == "0A000"):
            wrong += 1
            print(f"{case}\n    got {got}, right is {right}")
    if wrong:
        raise Bug(f"{wrong} of {len(cases)} statements differ from PostgreSQL")


def run(main):
    """Runs `main`, prints the verdict last, and removes what it started. A failure shows the nodes' logs."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    code, verdict = 2, "SCRIPT FAILED: stopped"
    try:
        main()
        code, verdict = 0, "RIGHT"
    except Bug as bug:
        code, verdict = 1, f"BUG: {bug}"
    except Exception as error:
        complaint = error.stderr if isinstance(error, subprocess.CalledProcessError) else None
        verdict = f"{traceback.format_exc()}SCRIPT FAILED: {error!r} {complaint or ''}".rstrip()
    finally:
        for started in reversed(_open):
            if code and isinstance(started, Cluster):
                started.print_logs()
            started.close()
        print(verdict, flush=True)
        os._exit(code)
