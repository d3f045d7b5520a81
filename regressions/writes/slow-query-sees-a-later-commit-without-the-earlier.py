"""A query sees a commit that was made long after it began, and not the one that the same client made before that.

Trigger: a query reads orders on one shard, is slow, and then reads payments on another. Meanwhile a client commits an order,
and then its payment through the other gateway, as a pool behind a load balancer does.
Right: one instant, so never the payment without its order. The control sends both commits through one gateway.

Status: fixed
"""
import time
from concurrent.futures import ThreadPoolExecutor

from lib import CONTROL, Bug, Cluster, rows, run


def main():
    cluster, answers = Cluster(gateways=2, memory="512MB"), []
    reader, first, second = cluster.connect(), cluster.connect(), cluster.connect(gateway=1 if CONTROL else 2)
    (a,), (b,) = rows(first, "SELECT min(n) FROM generate_series(1, 50) n GROUP BY anabranch_shard_of(n) ORDER BY 1")
    rows(first, "CREATE TABLE orders (id int PRIMARY KEY, n int)", f"INSERT INTO orders VALUES ({a}, 0)")
    rows(second, "CREATE TABLE payments (id int PRIMARY KEY, n int)", f"INSERT INTO payments VALUES ({b}, 0)")
    query = f"SELECT (SELECT n || pg_sleep(2)::text FROM orders WHERE id = {a})::int, (SELECT n FROM payments WHERE id = {b})"
    for n in range(1, 7):
        report = ThreadPoolExecutor().submit(rows, reader, query)
        time.sleep(1)
        rows(first, f"UPDATE orders SET n = {n} WHERE id = {a}")
        rows(second, f"UPDATE payments SET n = {n} WHERE id = {b}")
        answers += report.result()
    if any(payments > orders for orders, payments in answers):
        raise Bug(f"(orders, payments), with both committed in that order 1 s into each query: {answers}")


run(main)
