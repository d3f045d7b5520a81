"""What developers and operators do meanwhile. Each story has tables of its own, and they run side by side."""
import base64
import contextlib
import datetime
import glob
import hashlib
import io
import itertools
import os
import random
import re
import subprocess
import threading
import time

import clients
from clients import HOT, IDLE, OWN, SAMPLED, TABLES, Session, look, reader, running, share, writer
from lib import Postgres, rows, until
from network import slow_downloads
from record import fact, note, say

MOMENT_SECONDS, LIVE_SECONDS, COPY_ROWS = 1, 60, 30_000
EVERYTHING = [table for table in TABLES if table not in ("ballast", "imported")] + ["loads", "history"]
MIGRATION = "SET anabranch.migration = on"
numbers = itertools.count(1)


def stamp(seconds):
    return datetime.datetime.fromtimestamp(seconds, datetime.timezone.utc).isoformat()


def window_of(text):
    at = datetime.datetime.fromisoformat(text).timestamp()
    return at - MOMENT_SECONDS, at + (0.001 if "." in text else 1)


class Source(Postgres):
    label = "source "

    def __init__(self):
        super().__init__()
        rows(self.connect(), "ALTER SYSTEM SET wal_level = logical")
        self.run("pg_ctl", "-w", "-l", f"{self.dir}/log", "restart")

    def connect(self, *_):
        return super().connect()


class Stories:
    def __init__(self, rig):
        self.rig, self.columns, self.history = rig, {}, ["m0", [], []]
        self.tables, self.times, self.backfills, self.importer = list(EVERYTHING), {}, 0, None

    def prepare(self):
        db = self.rig.connect()
        for table in set(TABLES) - {"imported"}:
            clients.create(db, table)
            self.columns[table] = ["acct", "k", "v", *TABLES[table], *clients.UNWRITTEN.get(table, "").split()[:1]]
        rows(
            db,
            "CREATE TABLE schema_migrations (version varchar PRIMARY KEY)",
            "CREATE TABLE loads (id int, batch int, n int, PRIMARY KEY (id, batch), UNIQUE (id, n, batch))",
            "CREATE TABLE hits (id int PRIMARY KEY, n bigint)",
            f"INSERT INTO hits SELECT g, 0 FROM generate_series(1, {IDLE}) g",
        )
        self.wrote(0, "columns", self.columns)
        self.wrote(0, "history", {"": self.history})
        for role in "reader", "developer":
            self.rig.add_user(role)
        self.rig.must("backup", "start", "--to", f"{self.rig.dir}/backup")

    def wrote(self, start, table, values, outcome="ok"):
        note("write", db="production", table=table, how="switch", values=values, start=start, outcome=outcome)

    def propose(self, name, statements, *options, user=None):
        name = f"{name}{next(numbers)}"
        self.rig.must("branch", "create", name, user=user)
        with contextlib.closing(Session(self.rig, name, user=user)) as session:
            for sql in statements:
                # The judge sees each failure. The story goes on all the same.
                until(lambda: session.call("edit", lambda db: rows(db, sql), sql=sql) == "ok", 60, sql)
        self.rig.must("merge", "request", name, "--repeat", *options, user=user)
        self.rig.must("merge", "approve", name)
        return name

    def switch(self, verb, name, table, columns, history=None):
        """Applies or reverts a merge, and notes what clients must see from then on. Gives the exit code and answer."""
        start, (code, answer) = time.time(), self.rig.cli("merge", verb, name)
        outcome = {0: "ok", 3: "refused"}.get(code, "lost")
        self.wrote(start, "columns", {table: columns}, outcome)
        if history:
            self.wrote(start, "history", {"": history}, outcome)
        if code == 0:
            self.columns[table], self.history = columns, history or self.history
        elif code != 3:
            raise RuntimeError(f"merge {verb} {name} exited {code}: {answer}")
        return code, answer

    def must_switch(self, *arguments):
        code, answer = self.switch(*arguments)
        if code:
            raise RuntimeError(f"{arguments} was refused: {answer}")

    @contextlib.contextmanager
    def merged(self, table, statements, columns=None, *options, user=None):
        """Merges, runs the block, and reverts."""
        was = self.columns.get(table)
        name = self.propose(table, statements, *options, user=user)
        self.must_switch("apply", name, table, columns or was)
        try:
            yield name
        finally:
            self.must_switch("revert", name, table, was)
            self.rig.must("branch", "drop", name)

    def copied(self, table):
        add = f"ALTER TABLE {table} ADD twice bigint GENERATED ALWAYS AS (v * 2) STORED"
        return self.merged(table, [add, f"CREATE INDEX ON {table} (twice)"], [*self.columns[table], "twice"])

    def look(self, database, tables, rig=None, user=None, **fields):
        with contextlib.closing(Session(rig or self.rig, database, user=user)) as session:
            look(session, tables, **fields)

    def look_paused(self, branch, tables, verify=False):
        before = time.time()
        self.rig.must("branch", "wait", branch)
        self.rig.must("branch", "pause", branch)
        window = before, time.time()
        self.look(branch, tables, window=window, own_schema=True)
        if verify:
            self.rig.must("branch", "verify", branch)
        self.rig.must("branch", "resume", branch)

    def load_ballast(self):
        """One COPY of 110 MB."""
        data = io.StringIO()
        for account, k in itertools.product(range(1, IDLE + 1), (0, 1)):
            pad = base64.b64encode(os.urandom(4000))
            data.write(f"{account}\t{k}\t{account}\t{hashlib.md5(pad).hexdigest()}{pad.decode()}\n")
        data.seek(0)
        with contextlib.closing(self.rig.connect()) as db:
            db.cursor().copy_expert("COPY ballast FROM STDIN", data, 1 << 16)

    def first_copy(self):
        """The large table is still to come while another is merged and reverted. Then it is itself."""
        start, ports = time.time(), [self.rig.layout()[node]["port"] for node in self.rig.peers("production-1")]
        # A copy asks a second lender only if it has long to go.
        with slow_downloads(ports, "24mbit"):
            self.rig.must("branch", "create", "live")
            with self.copied("pairs"):
                self.look("live", ["ballast"], window=(0, None), own_schema=True)
        note("fault", db="", how="slow", node="production-links", start=start)
        self.look_paused("live", ["ballast", "pairs"])
        with self.merged("ballast", ["CREATE INDEX ON ballast (v)"]):
            self.look_paused("live", ["ballast"])
        for path in glob.glob(f"{self.rig.dir}/logs/branch-?.log"):
            with open(path, errors="replace") as log:
                for line in log:
                    if "has its whole seed" in line:
                        note("lenders", line=line.strip())

    def set_masks_and_edit(self):
        self.rig.must("mask", "set", "people.email", "--as", "email")
        note("masked")
        self.rig.sql(
            "live",
            "ALTER TABLE pairs ALTER n TYPE numeric",
            "ALTER TABLE pairs ADD fifth bigint GENERATED ALWAYS AS (v / 5) STORED",
            "CREATE INDEX ON pairs (fifth)",
        )
        with contextlib.closing(self.rig.connect("live")) as db:
            clients.fill(db, "pairs", clients.OWN_ACCOUNTS)

    def translation(self):
        with self.merged("pairs", ["ALTER TABLE pairs ALTER n TYPE numeric"]):
            self.look_paused("live", [t for t in self.tables if t not in ("history", "lossy", "faxes")])
        with self.copied("pairs"):
            self.look_paused("live", ["pairs"], verify=True)

    def read_by_index(self, session):
        sql = f"SELECT * FROM pairs WHERE fifth >= {HOT // 5} AND acct + 0 < {OWN}"
        session.query("accounts", "pairs", sql, accounts=list(clients.HOT_ACCOUNTS), window=(0, None))

    def migration(self):
        """A history, seed rows and a schema change commit together. Every other one is taken back."""
        for undone in True, False:
            was, number = (self.columns["marked"], self.history), next(numbers)
            old, versions, seeds = self.history
            new, added = f"m{number}", [IDLE + 10 * number + n for n in range(6)]
            statements = [
                MIGRATION,
                f"ALTER TABLE marked RENAME {old} TO {new}",
                f"CREATE TABLE lookup{number} (id serial PRIMARY KEY, n int)",
                f"INSERT INTO lookup{number} (n) VALUES (7), (8)",
                "INSERT INTO currencies VALUES " + ", ".join(f"({seed}, 0, 0)" for seed in added),
                f"INSERT INTO schema_migrations VALUES ('{number:06}')",
            ]
            twin = self.propose("twin", statements) if not undone else None
            name = self.propose("migration", statements)
            self.rig.sql(name, f"INSERT INTO currencies VALUES ({HOT - 1}, 0, 0)", f"DELETE FROM lookup{number}")
            history = [new, [*versions, f"{number:06}"], seeds + added]
            self.must_switch("apply", name, "marked", ["acct", "k", "v", new], history)
            seeded = self.rig.sql("production", f"SELECT id, n FROM lookup{number} ORDER BY id")
            fact("SEED_ROWS_AS_REVIEWED", seeded, [(1, 7), (2, 8)])
            if undone:
                self.must_switch("revert", name, "marked", *was)
            else:
                fact("MIGRATION_RUNS_ONCE", self.rig.cli("merge", "apply", twin)[0], 3)
                self.rig.must("branch", "drop", twin)
            self.rig.must("branch", "drop", name)

    def statement_check(self):
        """A column cannot be dropped while it is written, and can be a minute later."""
        was, write = self.columns["faxes"], writer("faxes", share(0))
        with running((Session(self.rig, gateway=2), 0.1, writer("faxes", share(1)))):
            name = self.propose("faxes", ["ALTER TABLE faxes DROP fax"])
            with contextlib.closing(Session(self.rig)) as session:
                for _ in range(5):
                    write(session)
            with running((Session(self.rig), 0.1, write)):
                code, answer = self.switch("apply", name, "faxes", was[:-1])
                fact("LIVE_STATEMENT_HOLDS_MERGE", [code, "faxes" in str(answer)], [3, True])
                found = self.rig.must("merge", "status", name)["statements"]
        fact("FINDING_IS_SHOWN", any(f["finding"] == "breaks" and f["live"] for f in found), True)
        fact("FINDING_HAS_NO_VALUE", [f["sql"] for f in found if re.search(r"\d{6}", f["sql"])], [])
        time.sleep(LIVE_SECONDS + 2)
        self.must_switch("apply", name, "faxes", was[:-1])
        self.must_switch("revert", name, "faxes", was)
        self.rig.must("branch", "drop", name)

    RENAMES = [
        MIGRATION,
        "ALTER TABLE bills ADD cents bigint",
        "UPDATE bills SET cents = dollars::bigint * 100",
        "ALTER TABLE bills RENAME note TO memo",
        "ALTER TABLE bills RENAME TO invoices",
    ]
    RENAMED = ["acct", "k", "v", "dollars", "memo", "cents"]

    def overlap(self):
        """The old code runs throughout, and the new code between the swap and the revert."""
        with self.merged("bills", self.RENAMES, self.RENAMED, "--overlap") as name:
            with running(
                (Session(self.rig, gateway=2), 0.05, writer("bills", share(3), "invoices", clients.NEW_CODE)),
                (Session(self.rig), 0.02, reader("bills", "invoices")),
            ):
                time.sleep(8)
                self.times["overlap"] = time.time()
                fact("OVERLAP_OUTLASTS_OLD_CODE", self.rig.cli("merge", "finish", name)[0], 3)
                self.past()

    def finish_overlap(self):
        name = self.propose("bills", self.RENAMES, "--overlap")
        self.must_switch("apply", name, "bills", self.RENAMED)
        self.rig.must("merge", "finish", name, "--allow-breaking")
        Session(self.rig).refused("OVERLAP_ENDS", "SELECT note FROM invoices", "42703")

    def masks(self):
        """A developer fills a column from a masked one, under an overlap, and looks for real values on each kind of branch."""
        statements = ["ALTER TABLE people ADD alias text USING email", "CREATE INDEX ON people (alias)"]
        columns = [*self.columns["people"], "alias"]
        name = self.propose("people", statements, "--overlap", user="developer")
        self.must_switch("apply", name, "people", columns)
        self.rig.must("branch", "create", f"after-{name}", user="developer")
        for branch in "live", name, f"after-{name}":
            self.pry(self.rig, branch)
        self.must_switch("revert", name, "people", columns[:-1])
        for branch in name, f"after-{name}":
            self.pry(self.rig, branch)
            self.rig.must("branch", "drop", branch)

    def pry(self, rig, branch):
        self.look(branch, ["people"], rig, "developer", window=(0, None), own_schema=True)
        with contextlib.closing(Session(rig, branch, user="developer")) as session:
            session.refused("ERROR_IS_OF_MASKED_VALUE", "SELECT email::int FROM people", "22P02")
            session.query("none", "people", "SELECT acct FROM people WHERE email LIKE 'real%@secre%' LIMIT 5")
            session.refused("MIGRATION_READS_NO_MASK", f"{MIGRATION}; SELECT email FROM people LIMIT 1", "0A000")

    def try_to_write(self, session):
        session.refused(
            "READER_CHANGES_NOTHING",
            random.choice(
                [
                    f"UPDATE pairs SET v = 0 WHERE acct = {HOT}",
                    f"WITH d AS (DELETE FROM pairs WHERE acct = {HOT} RETURNING v) SELECT * FROM d",
                    f"UPDATE bills SET note = '' WHERE acct = {HOT}",
                    f"SELECT v FROM pairs WHERE acct = {HOT} FOR UPDATE",
                    "TRUNCATE currencies",
                    "CREATE TABLE mine (id int PRIMARY KEY)",
                ]
            ),
            "42501",
        )

    def past(self):
        """A branch from before a rewrite lacks that table, and no other that stayed exact."""
        asked = time.time()
        name = self.propose("lossy", [f"ALTER TABLE lossy ALTER lost TYPE int USING {next(numbers)}"])
        self.must_switch("apply", name, "lossy", self.columns["lossy"])
        self.rig.must("branch", "drop", name)
        name, tables = f"past{next(numbers)}", list(self.tables)
        code, answer = self.rig.cli("branch", "create", name, "--at", stamp(asked))
        if code:
            return note("refused time", answer=answer)
        status = self.rig.must("branch", "status", name)
        missing = [table["table"] for table in status["missing"]]
        fact("PAST_NAMES_MISSING_TABLES", ["lossy" in missing, "currencies" in missing], [True, False])
        fact("PAST_IS_NOT_LATER", window_of(status["at"])[0] + MOMENT_SECONDS <= asked, True)
        tables = [table for table in tables if table != "imported" or self.times["following"] < asked - 15]
        self.look(name, tables, user="developer", window=window_of(status["at"]), missing=missing)
        fact("PARTIAL_PAST_STAYS_LOCKED", self.rig.cli("branch", "unlock", name)[0], 3)
        self.rig.must("branch", "drop", name)

    def narrowing(self):
        """Some writes do not fit the narrow type. They block the merge before it, and fail after it."""
        name, columns = f"gauges{next(numbers)}", self.columns["gauges"]
        self.rig.must("branch", "create", name)
        with contextlib.closing(Session(self.rig, name)) as session:
            narrow = "ALTER TABLE gauges ALTER level TYPE int"
            until(lambda: session.call("ddl", lambda db: rows(db, narrow)) == "ok", 240, "misfits stay")
        fact("NARROWING_ONLY_SCANS", self.rig.must("merge", "request", name, "--repeat")["estimate"]["work"], "scan")
        self.rig.must("merge", "approve", name)
        start = time.time()
        until(lambda: self.switch("apply", name, "gauges", columns)[0] == 0, 300, "misfits stay")
        narrow = time.time()
        time.sleep(5)
        wide = time.time()
        self.must_switch("revert", name, "gauges", columns)
        note("narrow", start=start, surely=[narrow, wide])
        self.rig.must("branch", "drop", name)

    def backfill(self):
        """The command is killed, and then given twice, while its table is merged and reverted."""
        self.backfills += 1
        statement = f"UPDATE tallies SET filled = filled + 1 WHERE filled < {1000 + self.backfills}"
        quiet = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
        counts = "SELECT filled, count(*) FROM tallies GROUP BY 1"
        with contextlib.closing(self.rig.connect()) as holder:
            # It cannot pass this row, so it is unfinished when it is killed.
            rows(holder, "BEGIN", f"SELECT 1 FROM tallies WHERE acct = {IDLE // 2} FOR UPDATE")
            with self.rig.launch("backfill", statement, **quiet) as first:
                try:
                    until(lambda: len(self.rig.sql("production", counts)) > 1 or first.poll() == 0, 240, "no batch")
                    time.sleep(3)
                    self.times["backfill"] = time.time(), statement, self.backfills
                finally:
                    first.kill()
        with self.copied("tallies"), self.rig.launch("backfill", statement, **quiet) as second:
            self.rig.must("backfill", statement)
        fact("BACKFILL_ENDS", second.returncode, 0)
        fact("BACKFILL_EXACTLY_ONCE", self.rig.sql("production", counts), [(self.backfills, 2 * IDLE + 32)])

    def copy_under_merges(self):
        with self.merged("loads", ["ALTER TABLE loads ADD twice bigint GENERATED ALWAYS AS (n + id::bigint) STORED"]):
            time.sleep(3)

    def start_source(self):
        self.source = Source()
        db = self.source.connect()
        clients.create(db, "imported")
        rows(
            db,
            "CREATE TABLE imported_log (acct int, v bigint); ALTER TABLE imported_log REPLICA IDENTITY FULL",
            "CREATE TABLE imported_count (id int PRIMARY KEY, n bigint); INSERT INTO imported_count VALUES (1, 0)",
            """CREATE FUNCTION logged() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
              INSERT INTO imported_log VALUES (NEW.acct, NEW.v); UPDATE imported_count SET n = n + 1; RETURN NULL; END $$""",
            "CREATE TRIGGER logged AFTER UPDATE ON imported FOR EACH ROW EXECUTE FUNCTION logged()",
        )

    def restart_import(self):
        if self.importer:
            fact("IMPORT_OUTLASTS_FAULTS", self.importer.poll(), None)
            self.importer.kill()
            self.importer.wait()
        with open(f"{self.rig.dir}/logs/import.txt", "a") as log:
            self.importer = self.rig.launch("import", "run", self.source.url, stdout=log, stderr=log)

    def begin_import(self):
        self.restart_import()
        until(lambda: self.rig.must("import", "status")["state"] == "following", 300, "the import does not follow")
        self.times["following"] = time.time()

    def imports(self):
        self.restart_import()
        with contextlib.closing(Session(self.rig)) as session:
            session.refused("IMPORT_TAKES_NO_WRITE", f"UPDATE imported SET v = 0 WHERE acct = {HOT}", "25006")
        name = f"imported{next(numbers)}"
        self.rig.branch(name, "ALTER TABLE imported ADD fifth bigint GENERATED ALWAYS AS (v / 5) STORED")
        self.look_paused(name, ["imported"])
        fact("IMPORT_TAKES_NO_MERGE", self.rig.cli("merge", "request", name)[0], 3)
        self.rig.must("branch", "drop", name)

    def finish_import(self):
        self.rig.must("import", "finish", self.source.url)
        note("imported")
        fact("IMPORT_ENDS", self.importer.wait(120), 0)

    def restore(self, second, story):
        """Restores the time at which a story was half way, with a kill meanwhile, and carries the story on."""
        asked, *backfill = self.times[story] if story == "backfill" else [self.times[story]]
        words = "restore", "--from", f"{self.rig.dir}/backup", "--at", stamp(asked)
        blow = threading.Timer(3, second.strike, ("kill", "production-1", 0))
        blow.start()
        answer = second.must(*words)
        blow.join()
        say(story, "restored:", answer)
        at = re.search(r"\d{4}-[\d-]+T[\d:.]+Z", str(answer))[0]
        second.tokens = self.rig.tokens
        tables = [t for t in self.tables if t != "imported" or self.times["following"] < asked - 15]
        self.look("production", [*tables, "ballast"], second, "reader", window=window_of(at))
        self.try_to_write(Session(second, user="reader"))
        if story == "overlap":
            second.sql("production", f"UPDATE bills SET dollars = 5, note = 'five' WHERE acct = {SAMPLED[0]}")
            filled = second.sql("production", f"SELECT DISTINCT memo, cents FROM invoices WHERE acct = {SAMPLED[0]}")
            fact("OVERLAP_IS_RESTORED", filled, [("five", 500)])
            second.must("branch", "create", "restored", user="developer")
            self.pry(second, "restored")
        if backfill:
            second.must("backfill", backfill[0])
            counts = second.sql("production", "SELECT filled, count(*) FROM tallies GROUP BY 1")
            fact("BACKFILL_EXACTLY_ONCE", counts, [(backfill[1], 2 * IDLE + 32)])
