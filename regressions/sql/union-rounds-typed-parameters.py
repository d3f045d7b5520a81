"""Promise: a UNION's column takes the common type of its parts, so no value is rounded or cut.

Trigger: a part's column is a bare parameter whose type the client declared, as JDBC's setBigDecimal and psycopg 3 do.
generate_series takes such a parameter for untyped too.
Right: PostgreSQL's rows, or 0A000. The control also writes each parameter's type into the text, as `$1::numeric`.

Status: fixed
"""

import ctypes

from lib import Bug, CONTROL, Cluster, Postgres, rows, run


OIDS = {"int2": 21, "int4": 23, "int8": 20, "numeric": 1700, "timestamp": 1114}
SETUP = [
    "CREATE TABLE prices (id int PRIMARY KEY, price numeric)",
    "CREATE TABLE days (id int PRIMARY KEY, day date)",
    "CREATE TABLE events (id int PRIMARY KEY, at timestamp)",
    "CREATE TABLE ids (id bigint PRIMARY KEY)",
    "INSERT INTO days VALUES (1, '2024-01-01')",
]
CASES = [
    ("INSERT INTO prices SELECT 1, 0 UNION ALL SELECT 2, {0}", [("19.99", "numeric")], "prices"),
    ("INSERT INTO prices SELECT 3, {0} UNION ALL SELECT 4, 5", [("0.49", "numeric")], "prices"),
    (
        "INSERT INTO events SELECT id, day FROM days UNION ALL SELECT 2, {0}",
        [("2024-01-02 12:30", "timestamp")],
        "events",
    ),
    ("INSERT INTO ids SELECT generate_series({0}, {1})", [("5000000000", "int8"), ("5000000001", "int8")], "ids"),
]
pq = ctypes.CDLL("libpq.so.5")
pq.PQconnectdb.restype = pq.PQexecParams.restype = ctypes.c_void_p
pq.PQresultErrorField.restype = ctypes.c_char_p


def send(url, text, parameters):
    """Runs a statement with typed parameters, which psycopg2 cannot. Gives its SQLSTATE, or None."""
    connection, count = ctypes.c_void_p(pq.PQconnectdb(url.encode())), len(parameters)
    text = text.format(*(f"${n + 1}" + (f"::{type}" if CONTROL else "") for n, (_, type) in enumerate(parameters)))
    result = pq.PQexecParams(
        connection,
        text.encode(),
        count,
        (ctypes.c_uint * count)(*(OIDS[type] for _, type in parameters)),
        (ctypes.c_char_p * count)(*(value.encode() for value, _ in parameters)),
        None,
        None,
        0,
    )
    assert result, "no connection"
    state = pq.PQresultErrorField(ctypes.c_void_p(result), ord("C"))
    pq.PQfinish(connection)
    return state and state.decode()


def main():
    cluster, postgres = Cluster(shards=2), Postgres()
    ours, theirs = cluster.connect(), postgres.connect()
    rows(ours, *SETUP), rows(theirs, *SETUP)
    wrong = []
    for text, parameters, table in CASES:
        got, right = (
            (
                send(url, text, parameters),
                [tuple(map(str, row)) for row in rows(db, f"SELECT * FROM {table} ORDER BY 1")],
            )
            for url, db in ((cluster.url(), ours), (postgres.url, theirs))
        )
        if got != right and got[0] != "0A000":
            wrong.append(f"`{text.format(*(value for value, _ in parameters))}` gives {got}, right is {right}")
        rows(ours, f"DELETE FROM {table}"), rows(theirs, f"DELETE FROM {table}")
    if wrong:
        raise Bug("; ".join(wrong))


run(main)
