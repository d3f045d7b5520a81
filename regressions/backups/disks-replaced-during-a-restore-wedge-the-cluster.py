"""A restore never ends, and leaves the cluster unusable, if a shard's replicas are refilled in turn while it runs.

Promise: a restore goes on through faults, and one that fails leaves the cluster empty. A lost disk "needs only a
start", while no more than a minority of a shard's disks is lost at once.
Trigger: shard 0 has been rebuilt, while shard 1 still waits for a file. The three nodes get empty disks one after another,
and the whole cluster is up between any two. The control restarts them with their disks.

Status: fixed
"""
import os
import shutil
import subprocess
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from urllib.parse import parse_qs, unquote, urlparse

from lib import CONTROL, HOME, PORT, Bug, Cluster, expect, run, until


class Store(BaseHTTPRequestHandler):
    """A small S3, which can be slow to give shard 1's base."""

    protocol_version = "HTTP/1.1"
    objects, flowing = {}, threading.Event()

    def do_GET(self):
        url = urlparse(self.path)
        key, prefix = unquote(url.path)[len("/backups/") :], parse_qs(url.query).get("prefix")
        content, code, body = self.rfile.read(int(self.headers.get("Content-Length") or 0)), 200, b""
        if self.command == "PUT":
            self.objects[key] = content
        elif prefix:
            keys = [f"<Contents><Key>{k}</Key></Contents>" for k in sorted(self.objects) if k.startswith(prefix[0])]
            body = f"<ListBucketResult>{''.join(keys)}</ListBucketResult>".encode()
        elif key in self.objects:
            if "shard-1/" in key and "/log/" not in key:
                self.flowing.wait()
            body = self.objects[key]
        else:
            code, body = 404, b"<Error><Code>NoSuchKey</Code></Error>"
        self.send_response(code)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    do_PUT = do_GET

    def log_message(self, *_):
        pass


def main():
    server = ThreadingHTTPServer(("127.0.0.1", PORT + 49), Store)
    server.handle_error = lambda *_: None
    threading.Thread(target=server.serve_forever, daemon=True).start()
    Store.flowing.set()
    os.environ.update(AWS_ACCESS_KEY_ID="test", AWS_SECRET_ACCESS_KEY="test", AWS_EC2_METADATA_DISABLED="true")
    store = f"s3://backups/billing?endpoint=http://127.0.0.1:{PORT + 49}"
    source = Cluster(memory="512MB")
    source.sql("production", "CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t SELECT generate_series(1, 100)")
    source.must("backup", "start", "--to", store)
    source.must("backup", "stop")
    source.kill()
    Store.flowing.clear()

    new = Cluster(replicas=3, memory="512MB", port=PORT + 50)
    nodes = [f"production-{i}" for i in (1, 2, 3)]
    restore = subprocess.Popen([f"{HOME}/anabranch", "restore", "--from", store, "--dir", new.dir])
    try:
        logs = [Path(new.dir, "logs", f"{node}.log") for node in nodes]
        until(lambda: all("Shard 0 fetched" in log.read_text() for log in logs), 90, "shard 0 was not rebuilt")
        time.sleep(3)
        for node in nodes:
            new.kill(node)
            if not CONTROL:
                shutil.rmtree(new.data(node))
            new.start(node)
            new.all_up()
            time.sleep(2)
        Store.flowing.set()
        restore.wait(90)
    except subprocess.TimeoutExpired:
        problems = {node["id"]: node["problem"] for node in new.nodes() if node.get("problem")}
        again = new.cli("restore", "--from", store, "--at", "1s")
        raise Bug(f"the restore does not end; the nodes say {problems}; starting over gives {again}")
    finally:
        restore.kill()
    expect(restore.returncode, 0, "the restore's exit code")
    expect(new.sql("production", "SELECT count(*) FROM t"), [(100,)], "the rows")


run(main)
