"""A supported statement gives PostgreSQL's result and SQLSTATE.

Trigger: one untyped parameter, as libpq and node-postgres send them, fills two columns of different types: `VALUES ($1, $1)`.
Right: PostgreSQL refuses with 42P08. Storing the value whole in the second column would do too; storing it cut does not.
The control sends the value as two parameters.

Status: fixed
"""

import ctypes

from lib import CONTROL, Cluster, Postgres, expect, rows, run


SECOND = "$2" if CONTROL else "$1"
CASES = [
    (f"INSERT INTO readings (id, day, at) VALUES (1, $1, {SECOND}) RETURNING at", "2024-01-01 10:30:00"),
    (f"INSERT INTO readings (id, rough, exact) VALUES (2, $1, {SECOND}) RETURNING exact", "1234567.89"),
    (f"UPDATE readings SET day = $1, at = {SECOND} WHERE id = 0 RETURNING at", "2024-01-01 10:30:00"),
]


def play(connection, url):
    """Gives the values that were stored otherwise than sent."""
    rows(
        connection,
        "CREATE TABLE readings (id int PRIMARY KEY, day date, at timestamp, rough real, exact numeric)",
        "INSERT INTO readings VALUES (0)",
    )
    libpq = ctypes.CDLL("libpq.so.5")
    libpq.PQconnectdb.restype = libpq.PQexecParams.restype = ctypes.c_void_p
    libpq.PQgetvalue.restype = libpq.PQresultErrorField.restype = ctypes.c_char_p
    client, cut = ctypes.c_void_p(libpq.PQconnectdb(url.encode())), []
    assert libpq.PQstatus(client) == 0
    for statement, value in CASES:
        count = 2 if CONTROL else 1
        result = ctypes.c_void_p(
            libpq.PQexecParams(
                client,
                statement.encode(),
                count,
                None,
                (ctypes.c_char_p * count)(*[value.encode()] * count),
                None,
                None,
                0,
            )
        )
        if error := libpq.PQresultErrorField(result, ord("C")):
            assert error == b"42P08", error
        elif (stored := libpq.PQgetvalue(result, 0, 0).decode()) != value:
            cut.append((value, stored))
    return cut


def main():
    postgres, cluster = Postgres(), Cluster()
    assert play(postgres.connect(), postgres.url) == []
    expect(play(cluster.connect(), cluster.url()), [], "(sent, stored)")


run(main)
