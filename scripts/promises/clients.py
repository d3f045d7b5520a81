"""The tables, and the clients that write and read them.

Each table has two rows for each account. One writer owns an account, and gives both rows ever higher versions, `v`.
The other columns follow from the version. So a read shows which write it has seen, and whether it saw all of it.
"""
import contextlib
import io
import itertools
import random
import threading
import time

import psycopg2

from lib import rows
from record import fact, note, step

IDLE, HOT, OWN = 10_000, 100_000, 100_100
HOT_ACCOUNTS, OWN_ACCOUNTS = range(HOT, HOT + 16), range(OWN, OWN + 4)
SAMPLE = f"(acct >= {HOT} OR acct <= {IDLE} AND acct % 997 = 0)"
SAMPLED = [*range(997, IDLE, 997), *HOT_ACCOUNTS]
# Each table's other columns, with their types and values.
TABLES = {
    "pairs": {"n": ("int", "{v}")},
    "bills": {"dollars": ("int", "{v}"), "note": ("text", "{v}::text")},
    "faxes": {"fax": ("int", "{v}")},
    "people": {"email": ("text", "'real' || {v} % 50 || '@secret.test'")},
    "gauges": {"level": ("bigint", "{v} + CASE WHEN {v} % 50 = 0 AND {v} > 200000 THEN 3000000000 ELSE 0 END")},
    "tallies": {},
    "marked": {},
    "currencies": {},
    "lossy": {},
    "ballast": {},
    "imported": {"n": ("int", "{v}")},
}
UNWRITTEN = {
    "tallies": "filled int DEFAULT 0",
    "marked": "m0 int",
    "lossy": "lost int DEFAULT 1",
    "ballast": "pad text",
}
NEW_CODE = {"dollars": ("int", "{v}"), "memo": ("text", "{v}::text"), "cents": ("bigint", "{v}::bigint * 100")}
MIGRATED = f"""SELECT m.*, (SELECT array_agg(version ORDER BY version) FROM schema_migrations),
  (SELECT array_agg(acct ORDER BY acct) FROM currencies WHERE acct > {IDLE} AND acct < {HOT})
  FROM marked m WHERE acct = 1 AND k = 0"""
LOADED = "SELECT batch, count(*), sum(id)::bigint FROM loads GROUP BY batch"
versions, sessions = itertools.count(200_001), itertools.count(1)


def create(db, table):
    columns = [f", {name} {type}" for name, (type, _) in TABLES[table].items()]
    columns += [f", {UNWRITTEN[table]}"] if table in UNWRITTEN else []
    rows(db, f"CREATE TABLE {table} (acct int, k int, v bigint{''.join(columns)}, PRIMARY KEY (acct, k))")
    fill(db, table, HOT_ACCOUNTS)
    if table != "ballast":
        fill(db, table, range(1, IDLE + 1))


def fill(db, table, accounts):
    names = ", ".join(["acct", "k", "v", *TABLES[table]])
    values = ", ".join(["a", "k", "a", *(value.format(v="a") for _, value in TABLES[table].values())])
    series = f"generate_series({accounts[0]}, {accounts[-1]}) a, generate_series(0, 1) k"
    rows(db, f"INSERT INTO {table} ({names}) SELECT {values} FROM {series}")


class Session:
    """One client's connection, which it opens again after a loss."""

    def __init__(self, server, database="production", gateway=1, user=None):
        self.server, self.database, self.gateway, self.user = server, database, gateway, user
        self.name, self.db, self.id = server.label + database, None, None

    def open(self):
        for tries_left in reversed(range(240)):
            try:
                if not self.db or self.db.closed:
                    self.db, self.id = self.server.connect(self.database, self.gateway, self.user), next(sessions)
                return self.db
            except psycopg2.OperationalError:
                if not tries_left:
                    raise
                time.sleep(0.5)

    def close(self):
        if self.db:
            self.db.close()

    def call(self, kind, action, **fields):
        """Records a call, with the fields that it returns. Gives its outcome."""
        db, start, outcome = self.open(), time.time(), "ok"
        try:
            fields.update(action(db) or {})
        except psycopg2.Error as error:
            outcome, fields["error"] = error.pgcode or "lost", str(error)
        who = {"db": self.name, "session": self.id, "gateway": self.gateway, "user": self.user}
        note(kind, start=start, outcome=outcome, **who, **fields)
        if outcome != "ok":
            try:
                rows(db, "ROLLBACK")
            except psycopg2.Error:
                db.close()
        return outcome

    def query(self, shape, table, sql, **fields):
        def action(db):
            with db.cursor() as cursor:
                cursor.execute(sql)
                return {"columns": [column.name for column in cursor.description], "rows": cursor.fetchall()}

        return self.call("read", action, shape=shape, table=table, sql=sql, **fields)

    def refused(self, rule, sql, code):
        outcome = self.call("refusal", lambda db: {"rows": rows(db, sql)}, sql=sql)
        if outcome not in ("lost", "57P01", "57P03"):
            fact(rule, [sql, outcome], [sql, code])


@contextlib.contextmanager
def running(*clients):
    """Runs each of (session, seconds between calls, work) until the block ends."""
    over = threading.Event()

    def loop(session, pause, work):
        with step(work.__qualname__), contextlib.closing(session):
            while not over.wait(pause * 2 * random.random()):
                work(session)

    threads = [threading.Thread(target=loop, args=client, daemon=True) for client in clients]
    for thread in threads:
        thread.start()
    try:
        yield
    finally:
        over.set()
        for thread in threads:
            thread.join()


def writer(table, accounts, name=None, columns=None):
    """Writes one or two of its accounts, by an update, an upsert, or a transaction that may stay open a while."""
    name, columns = name or table, columns or TABLES[table]

    def write(session):
        v, chosen = next(versions), sorted(random.sample(accounts, random.choice([1, 1, 2])))
        values = {"v": str(v), **{column: value.format(v=v) for column, (_, value) in columns.items()}}
        # A write of unknown outcome may still land, and must then not replace a later one.
        sets = ", ".join(f"{column} = {value}" for column, value in values.items())
        update = f"UPDATE {name} SET {sets} WHERE v < {v} AND acct IN ({{}})"
        tuples = ", ".join(f"({a}, {k}, {', '.join(values.values())})" for a in chosen for k in (0, 1))
        upsert = f"INSERT INTO {name} (acct, k, {', '.join(values)}) VALUES {tuples} ON CONFLICT (acct, k)"
        how = random.choice(["update"] * 5 + ["upsert"] * 2 + ["transaction"])

        def action(db):
            if how == "update":
                rows(db, update.format(", ".join(map(str, chosen))))
            elif how == "upsert":
                rows(db, f"{upsert} DO UPDATE SET {sets} WHERE {name}.v < {v}")
            else:
                rows(db, "BEGIN", *(update.format(account) for account in chosen))
                time.sleep(random.choice([0, 0, 0.4]))
                rows(db, "COMMIT")

        session.call("write", action, table=table, how=how, values={account: v for account in chosen})

    return write


def share(number):
    """The accounts of one of a table's four writers."""
    return HOT_ACCOUNTS[4 * number : 4 * number + 4]


def reader(table, name=None, columns="*", accounts=HOT_ACCOUNTS, **fields):
    """Mostly reads one account, which a follower may serve."""

    def read(session):
        first = random.choice(accounts)
        wanted = [first] if random.random() < 0.8 else list(accounts)
        where = f"acct = {first}" if len(wanted) == 1 else f"acct BETWEEN {accounts[0]} AND {accounts[-1]}"
        sql = f"SELECT {columns} FROM {name or table} WHERE {where}"
        session.query("accounts", table, sql, accounts=wanted, star=columns == "*", **fields)

    return read


def read_history(session, **fields):
    return session.query("history", "marked", MIGRATED, **fields)


def read_loads(session, **fields):
    return session.query("loads", "loads", LOADED, **fields)


def read_import(session, **fields):
    """The table without a key has a row for each write of the other, so a repeated transaction shows."""
    count = "(SELECT count(*) FROM imported_log) - (SELECT n FROM imported_count) AS surplus"
    sql = f"SELECT *, {count} FROM imported WHERE {SAMPLE}"
    return session.query("accounts", "imported", sql, accounts=SAMPLED, **fields)


def load(session, batch, count):
    """One large COPY, and then a delete of all earlier ones."""
    data = io.StringIO("".join(f"{id}\t{batch}\t{id}\n" for id in range(count)))
    values = {batch: [count, count * (count - 1) // 2]}

    def copy(db):
        db.cursor().copy_expert("COPY loads (id, batch, n) FROM STDIN", data)

    session.call("write", copy, table="loads", how="copy", values=values)
    if batch > 2:
        delete = f"DELETE FROM loads WHERE batch = {batch - 2}"
        session.call("write", lambda db: rows(db, delete), table="loads", how="delete", values={batch - 2: None})


def look(session, tables, **fields):
    """Reads tables that stand still. `window` says between which times they must be production's."""

    def insist(read):
        return next((outcome for _ in range(5) if (outcome := read()) not in ("lost", "57P01", "57P03")), None)

    def accounts(table, name, **more):
        columns = "acct, k, v" if table == "ballast" else "*"
        sql = f"SELECT {columns} FROM {name} WHERE {SAMPLE} AND acct < {OWN + 4 * (session.database != 'live')}"
        return session.query("accounts", table, sql, accounts=SAMPLED, star=columns == "*", **fields, **more)

    for table in tables:
        name = table
        if table == "history":
            insist(lambda: read_history(session, **fields))
        elif table == "loads":
            insist(lambda: read_loads(session, **fields))
        elif table == "imported":
            insist(lambda: read_import(session, **fields))
        else:
            if table == "bills" and insist(lambda: accounts(table, name, may="42P01")) == "42P01":
                name = "invoices"
            insist(lambda: accounts(table, name))
            sound = " AND left(pad, 32) = md5(substr(pad, 33))" if table == "ballast" else ""
            idle = f"SELECT count(*), count(*) FILTER (WHERE v = acct{sound}) FROM {name} WHERE acct <= {IDLE}"
            insist(lambda: session.query("idle", table, idle, **fields))
