"""A query sees a payment, and not the order that was acknowledged before the payment began.

Trigger: the query's gateway has a slow link to the payments' shard. While the query fixes its instant, a client commits
the order, and then its payment through another gateway, which was frozen until just then.
Right: never the payment without its order. The control sends both commits through one gateway.

Status: fixed
"""
import glob
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from lib import CONTROL, PORT, Bug, rows, run, until
from proxies import Proxied

DELAY = 0.2


def ports_of(pid):
    sockets = {os.path.realpath(path).split("[")[-1].rstrip("]") for path in glob.glob(f"/proc/{pid}/fd/*")}
    lines = [line.split() for table in glob.glob("/proc/net/tcp*") for line in open(table).readlines()[1:]]
    return {int(words[1].split(":")[1], 16) for words in lines if words[9] in sockets}


def main():
    slow, answers = set(), []
    cluster = Proxied(None, 3, lambda *link: link in slow and time.sleep(DELAY), gateways=2, memory="512MB")
    reader, first, second = cluster.connect(), cluster.connect(), cluster.connect(gateway=1 if CONTROL else 2)
    (a,), (b,) = rows(first, "SELECT min(n) FROM generate_series(1, 50) n GROUP BY anabranch_shard_of(n) ORDER BY 1")
    rows(first, "CREATE TABLE t (id int PRIMARY KEY, n int)", f"INSERT INTO t VALUES ({a}, 0), ({b}, 0)")
    until(lambda: cluster.leader(shard=0) != cluster.leader(shard=1), 60, "one node leads both shards")
    ((shard,),) = rows(first, f"SELECT anabranch_shard_of({b})")
    port = PORT + 18 + 2 * int(cluster.leader(shard=shard).split("-")[1])
    order, payment = (f"UPDATE t SET n = n + 1 WHERE id = {key}" for key in (a, b))
    query = "SELECT n FROM t ORDER BY id"
    for _ in range(8):
        rows(first, order), rows(second, payment), rows(reader, query)
        (pid,) = cluster.pids("production-gateway-2")
        links = {(port, sender) for sender in ports_of(cluster.pids("production-gateway-1")[0])}
        os.kill(pid, signal.SIGSTOP)
        rows(first, order, payment)
        slow.update(links)
        report = ThreadPoolExecutor().submit(rows, reader, query)
        time.sleep(1.2 * DELAY)
        rows(first, order)
        os.kill(pid, signal.SIGCONT)
        rows(second, payment)
        slow.clear()
        answers.append(tuple(n for n, in report.result()))
    print(f"(orders, payments): {answers}")
    if any(payments > orders for orders, payments in answers):
        raise Bug("a query saw a payment without its order")


run(main)
