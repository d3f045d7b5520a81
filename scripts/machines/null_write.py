"""Times a write that does no work, beside the real load: the floor that the machines and their network allow.

null_write.py serve HOST PORT STOP            on each production machine
null_write.py probe PORT STOP HOST...         on each gateway's machine; every three hosts are a group

A null write takes a write's way: to the first of a group, which answers once either peer has. The probe prints each
one's start in Unix seconds and its milliseconds, or "lost". Both end once the file STOP exists.
"""

import os
import random
import select
import socket
import sys
import time

GAP_SECONDS = 0.025
LOST_AFTER_SECONDS = 30
LONGEST_RUN_SECONDS = 6 * 3600


def running(stop):
    end, next_look = time.time() + LONGEST_RUN_SECONDS, 0
    while (now := time.time()) < end:
        if now >= next_look:
            if os.path.exists(stop):
                return
            next_look = now + 1
        yield


def serve(host, port, stop):
    with socket.socket(type=socket.SOCK_DGRAM) as line:
        line.bind((host if host.startswith("127.") else "", int(port)))
        for _ in running(stop):
            if select.select([line], [], [], 1)[0]:
                data, sender = line.recvfrom(256)
                match data.decode().split():
                    case ["write", number, *peers]:
                        for peer in peers:
                            line.sendto(f"append {number} {sender[0]} {sender[1]}".encode(), (peer, int(port)))
                    case ["append", *rest]:
                        line.sendto(" ".join(["appended", *rest]).encode(), sender)
                    case ["appended", number, client, client_port]:
                        line.sendto(number.encode(), (client, int(client_port)))


def probe(port, stop, *names):
    hosts = [socket.gethostbyname(name) for name in names]
    groups = list(zip(hosts[::3], hosts[1::3], hosts[2::3]))
    started, number, due = {}, 0, time.time()
    with socket.socket(type=socket.SOCK_DGRAM) as line:
        for _ in running(stop):
            if select.select([line], [], [], max(0, due - time.time()))[0]:
                if start := started.pop(int(line.recv(256)), None):
                    print(f"{start:.2f} {(time.time() - start) * 1e3:.1f}", flush=True)
                continue
            if start := started.pop(number - round(LOST_AFTER_SECONDS / GAP_SECONDS), None):
                print(f"{start:.2f} lost", flush=True)
            number += 1
            leader, *peers = random.choice(groups)
            started[number] = due
            line.sendto(f"write {number} {' '.join(peers)}".encode(), (leader, int(port)))
            due += GAP_SECONDS


if __name__ == "__main__":
    {"serve": serve, "probe": probe}[sys.argv[1]](*sys.argv[2:])
