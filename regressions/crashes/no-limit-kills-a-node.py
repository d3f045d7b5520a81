"""Promise: work within a stated limit succeeds, or gets 53200 while there is no room. Past the limit it is refused.
No node exits, and none stops answering (docs/limits.md).

It takes the limits just below, just above and at ten times, from three clients at once, on the smallest nodes that a
cluster file allows. Arguments choose limits by a part of their names. REPLICAS=3 adds followers.

Status: fixed
"""

import ctypes
import io
import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor, wait

import psycopg2

from lib import Bug, CONTROL, Cluster, run, until

PQ = ctypes.CDLL("libpq.so.5")
PQ.PQprepare.restype, PQ.PQresultErrorField.restype = ctypes.c_void_p, ctypes.c_char_p
MB = 1 << 20
CLIENTS = 3
BRANCH = "on the branch"
SPARES = [f"spare{i}" for i in range(60)]
SPARE_TABLES = iter(SPARES)
ENDED = "the connection ended"
SCHEMA = [
    "CREATE TABLE t (id int PRIMARY KEY, n int, body text, doc jsonb)",
    "INSERT INTO t (id, n) SELECT g, g FROM generate_series(0, 19) g",
    "CREATE TABLE keyed (name text PRIMARY KEY, n int)",
    "CREATE TABLE indexed (id int PRIMARY KEY, body text)",
    "CREATE INDEX ON indexed (body)",
    "BEGIN",
    *[f"CREATE TABLE {table} (id int PRIMARY KEY, n int)" for table in SPARES],
    "COMMIT",
    *[f"INSERT INTO {table} VALUES (1, 1)" for table in SPARES],
]


def text(n):
    return f"repeat('x', {n})"


def computed(n, size=MB * 9 // 16):
    """Gives texts that depend on the row. The usual size wastes the most of a small heap, which gives each 2 MB."""
    return [f"repeat('x', {size - 9} + n - n)"] * (n // size)


def columns(n):
    return ", ".join(f"c{i} int" for i in range(n))


def names(n):
    return ", ".join(f"c{i}" for i in range(n))


def in_transaction(*statements):
    return ["BEGIN", *statements, "ROLLBACK"]


def copy_line(n):
    return lambda cursor: cursor.copy_expert("COPY t (id, body) FROM STDIN", io.BytesIO(b"-1\t" + b"x" * n + b"\n"))


def prepare(n):
    def statements(cursor):
        connection = ctypes.c_void_p(cursor.connection.pgconn_ptr)
        for i in range(n):
            result = ctypes.c_void_p(PQ.PQprepare(connection, b"p%d" % i, b"SELECT 1", 0, None))
            code = PQ.PQresultErrorField(result, ord("C"))
            PQ.PQclear(result)
            if code:
                return code.decode()

    return statements


def on_branch(definition):
    """Tries a change on a table of its own, whose branch has one row from production."""
    return [BRANCH, definition.replace("TABLE_NAME", next(SPARE_TABLES))]


def nested_between(n):
    return "SELECT " + "(" * n + "(SELECT n > 0 FROM t WHERE id = 1)" + " BETWEEN false AND true)" * n


def steps(n):
    return "greatest(" + ", ".join(["length(repeat('x', 5000000 + n - n))"] * (n // 10_000_000)) + ")"


def at_once(n):
    return f"length(greatest({', '.join(computed(n, MB))}))"


# Each has a name, the limit, what refuses it, and the statements of one client for a size. On a branch, a row past a
# limit may be a misfit and no error. A last False means that work below the limit meets another limit first.
LIMITS = [
    ("text of a query", 16 * MB, {"54000", ENDED}, lambda n, _: "SELECT 1 -- " + "x" * n),
    ("tokens", 1_000_000, {"54000"}, lambda n, _: f"SELECT id FROM t WHERE n IN ({','.join(['1'] * (n // 2))})"),
    ("a long list of values", 60_000, None, lambda n, _: f"SELECT id FROM t WHERE n IN ({str(list(range(n)))[1:-1]})"),
    ("nesting", 200, {"54001"}, lambda n, _: "SELECT " + " + ".join(["n"] * n) + " FROM t"),
    ("steps", 10**9, {"54000"}, lambda n, c: f"SELECT id FROM t WHERE id = {c} AND {steps(n)} > 0"),
    (
        "values at once on a shard",
        40 * MB,
        {"54000"},
        lambda n, _: f"SELECT id FROM t WHERE id < 4 AND {at_once(n)} > 0",
    ),
    (
        "values at once on a gateway",
        40 * MB,
        {"54000"},
        lambda n, _: f"SELECT {at_once(n)} FROM generate_series(1, 3) n",
    ),
    (
        "values at once in a check",
        40 * MB,
        {"54000"},
        lambda n, _: on_branch(f"ALTER TABLE TABLE_NAME ADD CHECK ({at_once(n)} > 0)"),
    ),
    (
        "values at once in an index",
        40 * MB,
        {"54000", None},
        lambda n, _: on_branch(f"CREATE INDEX ON TABLE_NAME ({at_once(n)})"),
    ),
    (
        "values at once in a conversion",
        40 * MB,
        {"54000"},
        lambda n, _: on_branch(f"ALTER TABLE TABLE_NAME ALTER n TYPE bigint USING {at_once(n)}"),
    ),
    (
        "steps of a generated column",
        10**9,
        {"54000"},
        lambda n, _: on_branch(f"ALTER TABLE TABLE_NAME ADD g int GENERATED ALWAYS AS ({steps(n)}) STORED"),
    ),
    ("a computed value", 16 * MB, {"54000"}, lambda n, _: f"SELECT length({text(n)})"),
    ("result columns", 1664, {"54011"}, lambda n, _: f"SELECT {', '.join(['n'] * n)} FROM t"),
    ("DDL of a transaction", MB, {"54000"}, lambda n, _: in_transaction(f"COMMENT ON TABLE t IS '{'x' * n}'")),
    (
        "rows of a new table",
        8 * MB,
        {"54000"},
        lambda n, c: in_transaction(
            f"CREATE TABLE fresh{c} (id int PRIMARY KEY, body text)",
            f"INSERT INTO fresh{c} SELECT g, {text(MB // 8)} FROM generate_series(1, {n // (MB // 8)}) g",
        ),
        False,
    ),
    (
        "a stored row",
        8 * MB,
        {"54000"},
        lambda n, c: [
            f"UPDATE t SET body = {text(n)} WHERE id = {c}",
            *[f"UPDATE t SET n = n + 1 WHERE id = {c}"] * 3,
            f"UPDATE t SET body = NULL WHERE id = {c}",
        ],
    ),
    (
        "a stored jsonb row",
        8 * MB,
        {"54000"},
        lambda n, c: [
            f"""UPDATE t SET body = NULL, doc = ('[' || repeat('"{'x' * 96}", ', {n // 100}) || '1]')::jsonb WHERE id = {c}""",
            f"UPDATE t SET doc = NULL WHERE id = {c} AND doc @> '1'",
        ],
    ),
    ("an index entry", 128 << 10, {"54000"}, lambda n, c: f"INSERT INTO indexed VALUES ({n + c}, {text(n)})"),
    (
        "a primary key",
        8 * MB,
        {"54000"},
        lambda n, c: [
            f"INSERT INTO keyed VALUES ({text(n - c)}, {c})",
            f"UPDATE keyed SET n = n WHERE n = {c}",
            f"DELETE FROM keyed WHERE n = {c}",
        ],
        False,
    ),
    (
        "what a change adds to a row",
        32 * MB,
        {"54000", None},
        lambda n, _: on_branch(
            "ALTER TABLE TABLE_NAME "
            + ", ".join(f"ADD g{i} text GENERATED ALWAYS AS ({value}) STORED" for i, value in enumerate(computed(n)))
        ),
    ),
    (
        "jsonb as text",
        32 * MB,
        {"54000"},
        lambda n, _: f"SELECT ('[' || repeat('1e100000,', {n // 100_000}) || '1]')::jsonb",
    ),
    ("a line of COPY", 32 * MB, {"54000"}, lambda n, _: copy_line(n), False),
    (
        "a computed row on a shard",
        32 * MB,
        {"54000"},
        lambda n, c: f"SELECT {', '.join(computed(n))} FROM t WHERE id = {c}",
    ),
    (
        "a computed row on a gateway",
        32 * MB,
        {"54000"},
        lambda n, _: f"SELECT {', '.join(computed(n))} FROM generate_series(1, 2) n",
    ),
    (
        "values to sort by",
        32 * MB,
        {"54000"},
        lambda n, _: f"SELECT id FROM t WHERE id < 4 ORDER BY {', '.join(f'{v} || {i}' for i, v in enumerate(computed(n)))} LIMIT 1",
    ),
    (
        "aggregates of a row",
        32 * MB,
        {"54000"},
        lambda n, _: f"SELECT {', '.join(f'length(max({v} || {i}))' for i, v in enumerate(computed(n)))} FROM t WHERE id < 4",
    ),
    (
        "columns of a table",
        1600,
        {"54011"},
        lambda n, c: in_transaction(f"CREATE TABLE wide{c} ({columns(n)}, PRIMARY KEY (c0))"),
    ),
    (
        "parts of a key",
        32,
        {"54011"},
        lambda n, c: in_transaction(f"CREATE TABLE wide{c} ({columns(n)}, PRIMARY KEY ({names(n)}))"),
    ),
    (
        "constants of DDL",
        8 * MB,
        {"54000"},
        lambda n, _: on_branch(
            "ALTER TABLE TABLE_NAME "
            + ", ".join(f"ADD d{i} char({MB // 16}) DEFAULT ''" for i in range(n // (MB // 16)))
        ),
        False,
    ),
    ("copies of subqueries", 13, {"54001", "54000"}, lambda n, _: nested_between(n)),
    ("prepared statements", 10_000, {"54000"}, lambda n, _: prepare(n)),
    ("savepoints", 10_000, {"54000"}, lambda n, _: in_transaction("SAVEPOINT s;" * n)),
    (
        "settings under savepoints",
        101,
        {"54000"},
        lambda n, _: in_transaction(*[f"SET application_name = '{i:>10000}'; SAVEPOINT s" for i in range(n)]),
    ),
    ("a setting", 16_000, {"54000"}, lambda n, _: f"SET application_name = '{'x' * n}'"),
    (
        "advisory locks",
        64,
        {"54000"},
        lambda n, c: [f"SELECT pg_advisory_lock({c * 1000 + n * 10_000 + i})" for i in range(n)],
    ),
    (
        "groups",
        256 * MB,
        {"53200"},
        lambda n, _: f"SELECT length(mode() WITHIN GROUP (ORDER BY g || {text(100_000)})) FROM generate_series(1, {n // 100_000}) g GROUP BY g % 2",
    ),
    (
        "rows that a write returns",
        96 * MB,
        {"54000"},
        lambda n, c: in_transaction(
            f"INSERT INTO t (id, n) SELECT g, 1 FROM generate_series({(c + 1) * 10**6}, {(c + 1) * 10**6 + 2 * n // MB}) g RETURNING {computed(MB, MB)[0]}"
        ),
    ),
    (
        "a shard's sort",
        256 * MB,
        {"54000"},
        lambda n, _: f"SELECT id FROM t ORDER BY repeat('x', {min(n // 10, 16 * MB)} + n - n) || n LIMIT 1000",
        False,
    ),
]


def attempt(cluster, statements):
    """Gives the error's code, or None."""
    statements = statements if isinstance(statements, list) else [statements]
    connection = cluster.connect("edits" if statements[0] == BRANCH else "production")
    try:
        with connection.cursor() as cursor:
            for statement in statements[statements[0] == BRANCH :]:
                code = statement(cursor) if callable(statement) else cursor.execute(statement)
                if code:
                    return code
    except psycopg2.Error as error:
        return error.pgcode or ENDED
    finally:
        connection.close()


def main():
    cluster = Cluster(shards=2, replicas=int(os.environ.get("REPLICAS", "1")), memory="512MB")
    cluster.sql("production", *SCHEMA)
    cluster.branch("edits")
    processes = set(cluster.pids())
    chosen = [word for word in sys.argv[1:] if word != "control"]
    wrong, pool = [], ThreadPoolExecutor(CLIENTS)
    for name, limit, refusals, work, *fits in LIMITS:
        if chosen and not any(word in name for word in chosen):
            continue
        below = min(limit - 1, limit * 95 // 100)
        for size in [below // 10 + 1] if CONTROL else [below, max(limit + 1, limit * 105 // 100), 10 * limit]:
            start = time.time()
            running = [pool.submit(attempt, cluster, work(size, client)) for client in range(CLIENTS)]
            while True:
                ended = not wait(running, timeout=0.5).not_done
                if set(cluster.pids()) != processes:
                    raise Bug(f"{name} at {size}: a node exited")
                if ended:
                    break
                if time.time() > start + 120:
                    raise Bug(f"{name} at {size}: no answer")
            codes = {client.result() for client in running}
            print(f"{name} at {size}: {codes} in {time.time() - start:.1f} s", flush=True)
            if refusals is None:
                right = {None, "53200", "54000", ENDED if size > limit else None}
            else:
                right = {"53200"} | (refusals if size > limit or fits else set()) | ({None} if size < limit else set())
            if codes - right:
                wrong.append(f"{name} at {size} gave {codes - right}")

    def has_room():
        """A query that one shard has refused may still be ending on the other."""
        code = attempt(cluster, "UPDATE t SET n = n + 1")
        if code not in (None, "53200"):
            wrong.append(f"the last write gave {code}")
        return code != "53200"

    if not wrong:
        until(has_room, 10, "the nodes have not given their memory back")
    if wrong:
        raise Bug("; ".join(wrong))


run(main)
