"""With a store that takes 1.5 s for a put, a backup falls further behind with each round, under a light load.

Each waiting moment's counters are put one after another, and a moment is made each second.
In the control the same rows are written without a serial column.

Status: fixed
"""
import os
import threading
import time
from datetime import datetime
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qs, unquote, urlparse

from lib import CONTROL, PORT, Bug, Cluster, rows, run

objects = {}


class S3(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def answer(self, code, body=b""):
        self.send_response(code)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    def key(self):
        return unquote(urlparse(self.path).path)[len("/backups/") :]

    def do_PUT(self):
        body = self.rfile.read(int(self.headers["Content-Length"]))
        code = admit(self.key(), body)
        if code == 200:
            objects[self.key()] = body
        self.answer(code)

    def do_DELETE(self):
        objects.pop(self.key(), None)
        self.answer(204)

    def do_GET(self):
        prefix = parse_qs(urlparse(self.path).query).get("prefix")
        if prefix:
            keys = "".join(f"<Contents><Key>{k}</Key></Contents>" for k in sorted(objects) if k.startswith(prefix[0]))
            self.answer(200, f"<ListBucketResult>{keys}</ListBucketResult>".encode())
        elif self.key() in objects:
            self.answer(200, objects[self.key()])
        else:
            self.answer(404, b"<Error><Code>NoSuchKey</Code></Error>")

    def log_message(self, *_):
        pass


def serve():
    server = ThreadingHTTPServer(("127.0.0.1", PORT + 90), S3)
    server.handle_error = lambda *_: None
    threading.Thread(target=server.serve_forever, daemon=True).start()
    os.environ.update(AWS_ACCESS_KEY_ID="test", AWS_SECRET_ACCESS_KEY="test", AWS_SESSION_TOKEN="")
    os.environ["AWS_EC2_METADATA_DISABLED"] = "true"
    return f"s3://backups/billing?endpoint=http://127.0.0.1:{PORT + 90}"


slow = threading.Event()


def admit(key, body):
    time.sleep(1.5 if slow.is_set() else 0)
    return 200


def main():
    location = serve()
    cluster = Cluster(shards=1)
    db = cluster.connect()
    rows(
        db, ";".join(f"CREATE TABLE t{n} (id int PRIMARY KEY, n {'int' if CONTROL else 'serial'})" for n in range(250))
    )
    cluster.must("backup", "start", "--to", location)
    slow.set()
    began, delays = time.time(), []

    def write():
        for n in range(250):
            time.sleep(max(0, began + n / 2 - time.time()))
            rows(db, f"INSERT INTO t{n} VALUES (1)")

    writer = threading.Thread(target=write, daemon=True)
    writer.start()
    while writer.is_alive():
        asked = time.time()
        latest = cluster.must("backup", "status")["latest"].replace("Z", "+00:00")
        delays.append(round(asked - datetime.fromisoformat(latest).timestamp()))
        time.sleep(4)
    print("seconds behind:", delays)
    if max(delays) > 45:
        raise Bug(f"at two inserts a second, the backup fell {max(delays)} s behind within 125 s")


run(main)
