"""Promise: a node stays within its memory, and overload gives an error and kills no node.

Trigger: one connection runs short statements on an empty table, one after another, each with a few arrays of 200 ids as parameters. Each
has another text, as with the trace comment that sqlcommenter adds. The gateway keeps every plan, and weighs it by its text alone.
Right: all are answered. Here the gateway runs out of heap. In the control the text is always the same.

Status: fixed
"""

import ctypes

from lib import CONTROL, Bug, Cluster, run

pq = ctypes.CDLL("libpq.so.5")
pq.PQconnectdb.restype = pq.PQexecParams.restype = ctypes.c_void_p
pq.PQerrorMessage.restype = ctypes.c_char_p


def main():
    cluster = Cluster()
    cluster.sql("production", "CREATE TABLE t (id int PRIMARY KEY, a int, b int)")
    client = ctypes.c_void_p(pq.PQconnectdb(cluster.url().encode()))
    ids = ("{%s}" % ",".join(map(str, range(200)))).encode()
    for i in range(4000):
        text = f"SELECT * FROM t WHERE id = ANY($1) AND a = ANY($2) AND b <> ALL($3) /* trace={0 if CONTROL else i} */"
        result = pq.PQexecParams(client, text.encode(), 3, None, (ctypes.c_char_p * 3)(ids, ids, ids), None, None, 0)
        if pq.PQstatus(client):
            raise Bug(f"the gateway died at statement {i}")
        if pq.PQresultStatus(ctypes.c_void_p(result)) != 2:
            raise RuntimeError(pq.PQerrorMessage(client))


run(main)
