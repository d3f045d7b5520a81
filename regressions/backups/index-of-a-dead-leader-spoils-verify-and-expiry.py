"""An index that reaches a slow store just after the catalog's leader has died leaves the backup damaged.

It is the first index of a new base. The next leader does not know that base, and deletes its pieces but not the index.
`backup verify` then exits 4, though the store has lost nothing. In the control the put is not slow.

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


armed, held, release = threading.Event(), threading.Event(), threading.Event()


def generations():
    return {key.split("/")[2] for key in list(objects) if "/moments/" in key}


def admit(key, body):
    if armed.is_set() and "/moments/" in key and key.split("/")[2] not in generations():
        armed.clear(), held.set()
        release.wait(0 if CONTROL else 90)
    return 200


def main():
    location = serve()
    cluster = Cluster(shards=1)
    cluster.sql("production", "CREATE TABLE t (id int PRIMARY KEY)")
    cluster.must("backup", "start", "--to", location, "--keep", "40s")
    cluster.sql("production", "INSERT INTO t VALUES (1)")
    armed.set()
    assert held.wait(90), "no second base"
    cluster.kill("catalog-1")
    pointer = objects["billing/latest"]
    cluster.start("catalog-1")
    until(lambda: objects["billing/latest"] != pointer, 60, "the backup did not go on")
    release.set()
    until(lambda: len(generations()) >= 3, 90, "no third base")
    cluster.must("backup", "start", "--to", location, "--keep", "7d")
    time.sleep(6)
    code, answer = cluster.cli("backup", "verify")
    cluster.kill("catalog-1")
    cluster.start("catalog-1")
    time.sleep(12)
    status = cluster.must("backup", "status")
    if code or "problem" in status:
        raise Bug(f"verify exited {code} with {answer}; the next leader's status has {status.get('problem')!r}")


run(main)
