"""`backup start` takes an empty location, and returns once a restore is possible.

Status: fixed
"""
import os
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qs, unquote, urlparse

from lib import CONTROL, PORT, Bug, Cluster, run

OBJECTS, DELAYS = {}, [] if CONTROL else [4, 4]


class Store(BaseHTTPRequestHandler):
    """A small S3, whose first two listings are slow."""

    protocol_version = "HTTP/1.1"

    def do_GET(self):
        url = urlparse(self.path)
        key, prefix = unquote(url.path).removeprefix("/backups/"), parse_qs(url.query).get("prefix")
        sent, code, body = self.rfile.read(int(self.headers.get("Content-Length") or 0)), 200, b""
        if self.command == "PUT":
            OBJECTS[key] = sent
        elif self.command == "DELETE":
            OBJECTS.pop(key, None)
        elif prefix:
            time.sleep(DELAYS.pop() if DELAYS else 0)
            keys = "".join(f"<Contents><Key>{k}</Key></Contents>" for k in sorted(OBJECTS) if k.startswith(prefix[0]))
            body = f"<ListBucketResult>{keys}</ListBucketResult>".encode()
        elif key in OBJECTS:
            body = OBJECTS[key]
        else:
            code, body = 404, b"<Error><Code>NoSuchKey</Code></Error>"
        self.send_response(code)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    do_PUT = do_DELETE = do_GET

    def log_message(self, *_):
        pass


def serve():
    ThreadingHTTPServer.request_queue_size = 128
    server = ThreadingHTTPServer(("127.0.0.1", PORT + 90), Store)
    server.handle_error = lambda *_: None
    threading.Thread(target=server.serve_forever, daemon=True).start()
    os.environ.update(
        AWS_ACCESS_KEY_ID="test", AWS_SECRET_ACCESS_KEY="test", AWS_SESSION_TOKEN="", AWS_EC2_METADATA_DISABLED="true"
    )
    return f"s3://backups/billing?endpoint=http://127.0.0.1:{PORT + 90}"


def main():
    location = serve()
    code, answer = Cluster().cli("backup", "start", "--to", location)
    if "is not empty" in str(answer):
        raise Bug(f"{answer['message']}; it holds only the command's own label: {list(OBJECTS)[:3]}")
    assert code == 0, answer


run(main)
