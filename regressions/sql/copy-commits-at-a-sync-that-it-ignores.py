"""A Sync that arrives during COPY FROM STDIN is ignored, so the COPY shares its transaction with what follows
CopyDone. The product sees that Sync behind Execute, and commits the COPY by itself: its rows stay though the batch
fails. The control leaves the early Sync out.

Status: fixed, checked
"""
import base64
import hashlib
import hmac
import socket
import struct
from urllib.parse import urlparse

from lib import CONTROL, Cluster, Postgres, expect, rows, run


def message(kind, body=b""):
    return kind + struct.pack("!i", len(body) + 4) + body


def statement(text):
    return message(b"P", b"\0" + text + b"\0\0\0") + message(b"B", bytes(8)) + message(b"E", bytes(5))


def converse(url, batch):
    url, first = urlparse(url), "n=,r=0123456789abcdef"
    with socket.create_connection((url.hostname, url.port), 30) as link, link.makefile("rb") as answers:
        link.sendall(
            message(b"", struct.pack("!i", 3 << 16) + f"user\0{url.username}\0database\0{url.path[1:]}\0\0".encode())
        )
        while True:
            kind, length = struct.unpack("!ci", answers.read(5))
            body = answers.read(length - 4)
            if kind == b"R" and body[3] == 10:
                link.sendall(
                    message(b"p", b"SCRAM-SHA-256\0" + struct.pack("!i", len(first) + 3) + f"n,,{first}".encode())
                )
            elif kind == b"R" and body[3] == 11:
                given = dict(part.split("=", 1) for part in body[4:].decode().split(","))
                salted = hashlib.pbkdf2_hmac(
                    "sha256", url.password.encode(), base64.b64decode(given["s"]), int(given["i"])
                )
                key, last = hmac.digest(salted, b"Client Key", "sha256"), f"c=biws,r={given['r']}"
                signed = hmac.digest(
                    hashlib.sha256(key).digest(), f"{first},{body[4:].decode()},{last}".encode(), "sha256"
                )
                link.sendall(
                    message(b"p", f"{last},p=".encode() + base64.b64encode(bytes(a ^ b for a, b in zip(key, signed))))
                )
            elif kind == b"Z" and batch:
                link.sendall(batch)
                batch = None
            elif kind == b"Z":
                return


def kept(url, connection):
    rows(connection, "CREATE TABLE t (id int PRIMARY KEY)")
    copy = statement(b"COPY t FROM STDIN") + (b"" if CONTROL else message(b"S")) + message(b"d", b"1\n") + message(b"c")
    converse(url, copy + statement(b"SELECT 1 / 0") + message(b"S"))
    return rows(connection, "SELECT id FROM t")


def main():
    cluster, postgres = Cluster(shards=1, memory="512MB"), Postgres()
    expect(
        kept(cluster.url(), cluster.connect()), kept(postgres.url, postgres.connect()), "rows after the failed batch"
    )


run(main)
