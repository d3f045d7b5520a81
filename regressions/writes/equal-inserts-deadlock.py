"""A supported statement gives PostgreSQL's result and SQLSTATE, and a lone statement that a client sends twice inserts once.

Trigger: two connections send the same lone INSERT of 20 rows at the same time, as a double click or a redelivered message does.
Right: as on PostgreSQL, one succeeds and the other gets 23505, which the application takes for "done already". Both write their rows in one
order, so there is no deadlock.
The control inserts one row, so that only one shard takes part.

Status: fixed
"""

import collections
import threading

import psycopg2

from lib import CONTROL, Cluster, Postgres, expect, rows, run


ROWS = 1 if CONTROL else 20


def play(connect):
    connections, outcomes = [connect(), connect()], []
    rows(connections[0], "CREATE TABLE events (id int PRIMARY KEY)")
    for turn in range(400):
        insert = "INSERT INTO events VALUES " + ", ".join(f"({turn * 100 + n})" for n in range(ROWS))
        together = threading.Barrier(2)

        def send(connection):
            together.wait()
            try:
                rows(connection, insert)
                outcomes.append("ok")
            except psycopg2.Error as error:
                outcomes.append(error.pgcode)

        senders = [threading.Thread(target=send, args=(connection,)) for connection in connections]
        [sender.start() for sender in senders]
        [sender.join() for sender in senders]
        if outcomes.count("40P01") >= 3:
            break
    return dict(collections.Counter(outcomes))


def main():
    right = play(Postgres().connect)
    assert right == {"ok": 400, "23505": 400}, right
    expect(play(Cluster(shards=3).connect), right, "outcomes of equal inserts")


run(main)
