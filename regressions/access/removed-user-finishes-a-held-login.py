"""A user who began to log in before being removed can finish that ten seconds later, and write production.

The control begins its logins after the removal.

Status: fixed, checked
"""
import base64
import hashlib
import hmac
import socket
import struct
import time
from urllib.parse import urlparse

from lib import CONTROL, Cluster, expect, run
from wire import message


def begin_login(url):
    """Gives the socket, and SCRAM's last message, which is not yet sent."""
    client = socket.create_connection((url.hostname, url.port), 30)
    replies = client.makefile("rb")

    def reply():
        _, length = struct.unpack("!ci", replies.read(5))
        return replies.read(length - 4)[4:].decode()

    startup = struct.pack("!i", 3 << 16) + f"user\0{url.username}\0database\0production\0\0".encode()
    client.sendall(message(b"", startup))
    reply()
    client.sendall(message(b"p", b"SCRAM-SHA-256\0" + struct.pack("!i", 11) + b"n,,n=,r=abc"))
    challenge = reply()
    parts = dict(part.split("=", 1) for part in challenge.split(","))
    salted = hashlib.pbkdf2_hmac("sha256", url.password.encode(), base64.b64decode(parts["s"]), int(parts["i"]))
    key, last = hmac.digest(salted, b"Client Key", "sha256"), "c=biws,r=" + parts["r"]
    signature = hmac.digest(hashlib.sha256(key).digest(), f"n=,r=abc,{challenge},{last}".encode(), "sha256")
    proof = base64.b64encode(bytes(a ^ b for a, b in zip(key, signature)))
    return client, message(b"p", last.encode() + b",p=" + proof)


def main():
    cluster = Cluster()
    cluster.sql("production", "CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t VALUES (-1)", "DELETE FROM t")
    token = cluster.must("user", "add", "billing", "--role", "application")["token"]
    url = urlparse(cluster.must("url", "production", env={"ANABRANCH_TOKEN": token})["url"])
    logins = [] if CONTROL else [begin_login(url) for _ in range(3)]
    cluster.must("user", "remove", "billing")
    logins = logins or [begin_login(url) for _ in range(3)]
    time.sleep(10)
    for n, (client, last) in enumerate(logins):
        try:
            client.sendall(last + message(b"Q", f"INSERT INTO t VALUES ({n})\0".encode()))
        except ConnectionError:
            pass
        time.sleep(1)
    expect(
        cluster.sql("production", "SELECT count(*) FROM t"), [(0,)], "rows that a user wrote 10 s after being removed"
    )


run(main)
