"""Once a backup's store is full, nothing in it ever expires, not even with a shorter --keep. So the backup stays down.

The control's store has no quota.

Status: fixed
"""
import os
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qs, unquote, urlparse

from lib import CONTROL, PORT, Bug, Cluster, run, until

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


quota = [float("inf")]


def used():
    return sum(map(len, list(objects.values())))


def admit(key, body):
    return 200 if used() + len(body) - len(objects.get(key, b"")) <= quota[0] else 507


def main():
    location = serve()
    cluster = Cluster(shards=1)
    cluster.sql("production", "CREATE TABLE t (id int PRIMARY KEY, v text)")
    cluster.sql("production", "INSERT INTO t SELECT g, md5(g::text) FROM generate_series(1, 5000) g")
    cluster.must("backup", "start", "--to", location)
    cluster.must("backup", "stop")
    first_base = {key for key in objects if "/bases/" in key}
    cluster.must("backup", "start", "--to", location)
    time.sleep(10)
    if not CONTROL:
        quota[0] = used()
        until(lambda: "problem" in cluster.must("backup", "status"), 30, "the store did not fill")
    cluster.must("backup", "start", "--to", location, "--keep", "5s")
    try:
        until(lambda: not first_base & set(objects), 45, "no expiry")
    except TimeoutError:
        raise Bug(f"the second base is 55 s old, --keep is 5s, and the first stays: {cluster.must('backup', 'status')}")


run(main)
