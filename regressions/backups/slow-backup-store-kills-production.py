"""A backup that catches up on a slow S3 store runs production's node out of memory.

100 MB of rows of 1 KB are written while the store is down. It returns, and takes 2 MB/s for each upload.
All shards of the node then send at once. Each holds several copies of its file meanwhile, and nothing bounds their
sum.
In the control the store is never down or slow.

Status: fixed
"""
import os
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qs, unquote, urlparse

from lib import CONTROL, PORT, Bug, Cluster, rows, run

objects, slow, down = {}, threading.Event(), threading.Event()


class S3(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def answer(self, code, body=b""):
        code, body = (503, b"") if down.is_set() else (code, body)
        self.send_response(code)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    def key(self):
        return unquote(urlparse(self.path).path)[len("/backups/") :]

    def do_PUT(self):
        size = int(self.headers["Content-Length"])
        body = self.rfile.read(size)
        time.sleep(size / 2e6 if slow.is_set() else 0)
        if len(body) == size:
            objects[self.key()] = body if size < 1e6 else b""  # Nothing here reads the large ones back.
        self.answer(200)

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


def dies(cluster, seconds):
    end = time.time() + seconds
    while time.time() < end and cluster.pids("production-1"):
        time.sleep(0.5)
    return not cluster.pids("production-1")


def main():
    ThreadingHTTPServer.request_queue_size = 128
    server = ThreadingHTTPServer(("127.0.0.1", PORT + 90), S3)
    server.handle_error = lambda *_: None
    threading.Thread(target=server.serve_forever, daemon=True).start()
    os.environ.update(AWS_ACCESS_KEY_ID="test", AWS_SECRET_ACCESS_KEY="test", AWS_SESSION_TOKEN="")
    os.environ["AWS_EC2_METADATA_DISABLED"] = "true"
    cluster = Cluster(shards=32)
    db = cluster.connect()
    rows(db, "CREATE TABLE notes (id int PRIMARY KEY, n int, body text)")
    cluster.must("backup", "start", "--to", f"s3://backups/billing?endpoint=http://127.0.0.1:{PORT + 90}")
    if not CONTROL:
        down.set(), slow.set()
    for n in range(0, 100000, 1000):
        rows(db, f"INSERT INTO notes SELECT g, 0, repeat('x', 1000) FROM generate_series({n + 1}, {n + 1000}) g")
    time.sleep(3)
    assert cluster.pids("production-1"), "the load alone ended the node"
    down.clear()
    if dies(cluster, 30):
        with open(f"{cluster.dir}/logs/production-1.log") as log:
            reason = [line.strip() for line in log if "OutOfMemory" in line][:1]
        raise Bug(f"production's node died with no client at work: {reason}")


run(main)
