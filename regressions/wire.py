"""Clients for the parts of PostgreSQL's protocol that psycopg2 hides: portals and prepared statements."""
import ctypes
import os
import socket
import struct

import psycopg2

from lib import Bug


def message(kind, body=b""):
    return kind + struct.pack("!i", len(body) + 4) + body


class PortalClient:
    """A connection with one named portal. An answer is the list of the integers in its only column."""

    def __init__(self, url):
        self._login = psycopg2.connect(url, sslmode="disable", connect_timeout=30)
        self._socket = socket.socket(fileno=os.dup(self._login.fileno()))
        self._socket.settimeout(60)
        self._replies = self._socket.makefile("rb")

    def query(self, text):
        return self._ask(message(b"Q", text.encode() + b"\0"))

    def open(self, text, fetch=None):
        """Binds the portal, and fetches that many rows before the same Sync."""
        parse = message(b"P", b"\0" + text.encode() + b"\0\0\0")
        bind = message(b"B", b"cursor\0\0" + struct.pack("!hhh", 0, 0, 0))
        return self._ask(parse + bind + (b"" if fetch is None else self._execute(fetch)) + message(b"S"))

    def fetch_rest(self):
        return self._ask(self._execute(0) + message(b"S"))

    @staticmethod
    def _execute(count):
        return message(b"E", b"cursor\0" + struct.pack("!i", count))

    def _ask(self, request):
        self._socket.sendall(request)
        found = []
        while True:
            kind, length = struct.unpack("!ci", self._replies.read(5))
            body = self._replies.read(length - 4)
            if kind == b"E":
                raise Bug(f"the server answered {body}")
            if kind == b"D":
                found.append(int(body[6:]))
            if kind == b"Z":
                return found


class PreparingClient:
    """A connection of libpq's, which describes each statement once."""

    def __init__(self, url):
        self._pq = ctypes.CDLL("libpq.so.5")
        for name in "PQconnectdb", "PQprepare", "PQdescribePrepared", "PQexecPrepared":
            getattr(self._pq, name).restype = ctypes.c_void_p
        self._pq.PQgetvalue.restype = ctypes.c_char_p
        self._connection = ctypes.c_void_p(self._pq.PQconnectdb(url.encode()))

    def prepare(self, text):
        """Gives a function that runs the statement, and returns one column of its rows, or None for an error."""
        pq, name = self._pq, str(hash(text)).encode()
        pq.PQprepare(self._connection, name, text, 0, None)
        pq.PQdescribePrepared(self._connection, name)

        def execute(column, *values):
            sent = (ctypes.c_char_p * len(values))(*(str(value).encode() for value in values))
            result = ctypes.c_void_p(pq.PQexecPrepared(self._connection, name, len(values), sent, None, None, 0))
            if pq.PQresultStatus(result) != 2:
                return None
            return [int(pq.PQgetvalue(result, row, column)) for row in range(pq.PQntuples(result))]

        return execute
