"""If another program answers with JSON on a stopped node's monitor port, `status` and `up` end in a stack trace.

Right: `status` lists the node as not running. The control leaves the port free.

Status: fixed, checked
"""
import http.server
import threading

from lib import CONTROL, PORT, Bug, Cluster, expect, run


class Stranger(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        self.send_response(200)
        self.end_headers()
        self.wfile.write(b'{"value": {"ready": true}}')


def main():
    cluster = Cluster(shards=1, memory="512MB")
    cluster.must("down")
    if not CONTROL:
        server = http.server.ThreadingHTTPServer(("127.0.0.1", PORT + 21), Stranger)
        threading.Thread(target=server.serve_forever, daemon=True).start()
    _, answer = cluster.cli("status")
    if not isinstance(answer, dict) or "nodes" not in answer:
        raise Bug(f"`status` gave {answer}")
    problems = {node["id"]: node["problem"] for node in answer["nodes"]}
    expect(problems["production-1"], "not running", "what `status` says of production-1")


run(main)
