"""Measures what a machine can do with nothing else running, and prints it as a line of JSON.

limits.py machine FOLDER           one core's speed, and the disk's in that folder
limits.py receive HOST PORT STREAMS  takes so many streams at once
limits.py send HOST PORT           sends for ten seconds, with no TLS and no disk
"""

import json
import os
import random
import socket
import subprocess
import sys
import tempfile
import time
import zlib
from concurrent.futures import ThreadPoolExecutor

SEND_SECONDS = 10
PATIENCE_SECONDS = 90
SYNCS = 200


def seconds(work):
    start = time.monotonic()
    work()
    return time.monotonic() - start


def machine(folder):
    text = bytes(random.Random(1).choices(b"abcdefgh 0123", k=1 << 22))
    packing = seconds(lambda: [zlib.compress(text, 1) for _ in range(20)])
    os.makedirs(folder, exist_ok=True)
    with tempfile.NamedTemporaryFile(dir=folder) as file:
        fill = ["dd", "if=/dev/zero", f"of={file.name}", "bs=1M", "count=1024", "oflag=direct", "conv=fsync"]
        writing = seconds(lambda: subprocess.run([*fill, "status=none"], check=True))
        number = file.fileno()
        syncing = seconds(lambda: [(os.write(number, text[:4096]), os.fdatasync(number)) for _ in range(SYNCS)])
    return {
        "cores": len(os.sched_getaffinity(0)),
        "zlib_mb_s": 20 * len(text) / 1e6 / packing,
        "write_mb_s": 2**30 / 1e6 / writing,
        "sync_ms": syncing / SYNCS * 1e3,
    }


def receive(host, port, streams):
    """Machines start at different moments, so only the time in which every stream flowed counts."""

    def drain(_):
        with listener.accept()[0] as stream:
            stream.settimeout(PATIENCE_SECONDS)
            buffer, pieces = bytearray(1 << 20), []
            while count := stream.recv_into(buffer):
                pieces.append((time.monotonic(), count))
            return pieces

    with socket.create_server((host if host.startswith("127.") else "", int(port))) as listener, ThreadPoolExecutor(
        int(streams)
    ) as pool:
        listener.settimeout(PATIENCE_SECONDS)
        flows = list(pool.map(drain, range(int(streams))))
    start, end = max(flow[0][0] for flow in flows), min(flow[-1][0] for flow in flows)
    if end - start < 1:
        sys.exit("the streams did not overlap: start the step on all machines at once")
    moved = sum(count for flow in flows for at, count in flow if start < at <= end)
    return {"receive_mb_s": moved / 1e6 / (end - start)}


def connect(host, port):
    deadline = time.monotonic() + PATIENCE_SECONDS
    while True:
        try:
            return socket.create_connection((host, int(port)), PATIENCE_SECONDS)
        except ConnectionRefusedError:
            if time.monotonic() > deadline:
                raise
            time.sleep(0.1)


def send(host, port):
    with connect(host, port) as stream:
        buffer, end = bytes(1 << 20), time.monotonic() + SEND_SECONDS
        while time.monotonic() < end:
            stream.sendall(buffer)
    return {}


if __name__ == "__main__":
    print(json.dumps({"machine": machine, "receive": receive, "send": send}[sys.argv[1]](*sys.argv[2:])))
