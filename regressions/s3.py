"""A small S3 in the script's own memory, which a script can slow down or make refuse."""
import os
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qs, unquote, urlparse

from lib import PORT

_request, _writing = threading.local(), threading.Lock()


class Store:
    """Serves `location`. Clusters that start later get its keys. Each method gives a status and a body."""

    def __init__(self, port=PORT + 90):
        self.location = f"s3://backups/billing?endpoint=http://127.0.0.1:{port}"
        self.objects = {}
        server = _Server(("127.0.0.1", port), _Handler)
        server.store = self
        threading.Thread(target=server.serve_forever, daemon=True).start()
        os.environ.update(AWS_ACCESS_KEY_ID="test", AWS_SECRET_ACCESS_KEY="test", AWS_SESSION_TOKEN="")
        os.environ["AWS_EC2_METADATA_DISABLED"] = "true"

    def answer(self, method, path, body):
        url = urlparse(path)
        key, prefix = unquote(url.path).removeprefix("/backups/"), parse_qs(url.query).get("prefix")
        if method == "PUT":
            return self.put(key, body)
        if method == "DELETE":
            self.objects.pop(key, None)
            return 204, b""
        return self.listing(prefix[0]) if prefix else self.get(key)

    def get(self, key):
        found = self.objects.get(key)
        return (404, b"<Error><Code>NoSuchKey</Code></Error>") if found is None else (200, found)

    def put(self, key, body):
        with _writing:
            if _request.only_if_free and key in self.objects:
                return 412, b"<Error><Code>PreconditionFailed</Code></Error>"
            self.objects[key] = body
        return 200, b""

    def listing(self, prefix):
        keys = "".join(
            f"<Contents><Key>{key}</Key></Contents>" for key in sorted(self.objects) if key.startswith(prefix)
        )
        return 200, f"<ListBucketResult>{keys}</ListBucketResult>".encode()


class _Server(ThreadingHTTPServer):
    request_queue_size = 128

    def handle_error(self, *_):
        """Killed nodes break their connections."""


class _Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def do_GET(self):
        size = int(self.headers.get("Content-Length") or 0)
        sent = self.rfile.read(size)
        _request.only_if_free = self.headers.get("If-None-Match") == "*"
        code, body = self.server.store.answer(self.command, self.path, sent) if len(sent) == size else (400, b"")
        self.send_response(code)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    do_PUT = do_DELETE = do_GET

    def log_message(self, *_):
        pass
