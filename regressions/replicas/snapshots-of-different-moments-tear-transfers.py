"""Disks that are put back from snapshots taken a second apart hold half of some transfers, and nothing says so.

Right: the sum is unchanged, or production refuses the query and `status` names a problem.
With `control` the transfers end before the first snapshot.

Status: fixed
"""

import random
import shutil
import signal
import subprocess
import tempfile
import threading
import time

import psycopg2

from lib import CONTROL, HOME, PORT, Bug, rows, run


def transfers(url, stop):
    connection = psycopg2.connect(url)
    while not stop.is_set():
        amount = random.randint(1, 99)
        rows(connection, f"UPDATE bank SET cents = cents - {amount} WHERE id = {random.randint(1, 500)}")
        rows(connection, f"UPDATE bank SET cents = cents + {amount} WHERE id = {random.randint(501, 1000)}")
        connection.commit()
    connection.close()


def main():
    folder = tempfile.mkdtemp(prefix="anabranch-repro-")

    def tool(*words, check=True):
        command = [f"{HOME}/anabranch", *words, "--dir", f"{folder}/c"]
        return subprocess.run(command, capture_output=True, text=True, check=check).stdout.strip()

    def signal_node(node, number):
        with open(f"{folder}/c/run/{node}.pid") as file:
            subprocess.run(["kill", f"-{int(number)}", file.read().strip()], check=True)

    try:
        tool("up", "--shards", "2", "--replicas", "1", "--nodes", "2", "--memory", "768MB", "--port", str(PORT))
        url, stop = tool("url", "production"), threading.Event()
        with psycopg2.connect(url) as connection:
            rows(connection, "CREATE TABLE bank (id int PRIMARY KEY, cents bigint)")
            connection.commit()
            rows(connection, "INSERT INTO bank SELECT i, 1000 FROM generate_series(1, 1000) i")
        writer = threading.Thread(target=transfers, args=(url, stop))
        writer.start()
        time.sleep(3)
        if CONTROL:
            stop.set()
            writer.join()
        nodes = ("catalog-1", "production-1", "production-2")
        for node in nodes:
            signal_node(node, signal.SIGSTOP)
            shutil.copytree(f"{folder}/c/data/{node}", f"{folder}/snapshots/{node}")
            signal_node(node, signal.SIGCONT)
            time.sleep(1)
        stop.set()
        writer.join()
        tool("down")
        for node in nodes:
            shutil.rmtree(f"{folder}/c/data/{node}")
            shutil.move(f"{folder}/snapshots/{node}", f"{folder}/c/data/{node}")
        tool("up", check=CONTROL)
        try:
            total = rows(psycopg2.connect(url, connect_timeout=30), "SELECT sum(cents) FROM bank")[0][0]
        except psycopg2.Error:
            if CONTROL or '"problem"' not in tool("status", "--json", check=False):
                raise
            return
        if total != 1000000:
            raise Bug(f"the accounts hold {total}, and held 1000000")
    finally:
        tool("down", check=False)
        shutil.rmtree(folder)


run(main)
