"""While production takes writes, the console shows why a command was refused for only a second.

Promise: the console shows a refusal and the rows that block a revert (docs/console.md).
Trigger: a blocked Revert on a branch's page, beside writes. It needs chromium and chromedriver.
Right: the reason is still shown 5 s later. The control has no writes.

Status: fixed
"""

import contextlib
import json
import subprocess
import threading
import time
import urllib.request

import psycopg2

from lib import Bug, CONTROL, Cluster, PORT, rows, run, until


def driver(path, body=None, method="POST"):
    request = urllib.request.Request(
        f"http://127.0.0.1:{PORT + 90}{path}", body and json.dumps(body).encode(), method=method
    )
    return json.load(urllib.request.urlopen(request, timeout=60))["value"]


def write(connection):
    with contextlib.suppress(psycopg2.Error):
        while not CONTROL:
            rows(connection, "UPDATE t SET v = v + 1")
            time.sleep(0.01)


def main():
    cluster = Cluster(shards=1, memory="512MB")
    cluster.sql("production", "CREATE TABLE t (id int PRIMARY KEY, v int)", "INSERT INTO t VALUES (1, 1)")
    cluster.branch("b", "ALTER TABLE t ADD note text")
    cluster.merge("b")
    cluster.sql("production", "UPDATE t SET note = 'new'")
    threading.Thread(target=write, args=(cluster.connect(),), daemon=True).start()
    process = subprocess.Popen(["chromedriver", f"--port={PORT + 90}"], stdout=subprocess.DEVNULL)
    time.sleep(3)
    options = {
        "args": [
            "--headless=new",
            "--no-sandbox",
            "--disable-background-networking",
            f"--user-data-dir={cluster.dir}/chrome",
        ]
    }
    session = (
        "/session/"
        + driver("/session", {"capabilities": {"alwaysMatch": {"goog:chromeOptions": options}}})["sessionId"]
    )

    def script(text):
        return driver(f"{session}/execute/sync", {"script": text, "args": []})

    try:
        with open(f"{cluster.dir}/credentials/admin.token") as file:
            driver(f"{session}/url", {"url": f"http://127.0.0.1:{PORT + 10}/#token={file.read().strip()}"})
        script("location.hash = '#/branches/b'")
        time.sleep(3)
        for button in ("button[name=Revert]", "dialog button[value=yes]"):
            until(lambda: script(f"const b = document.querySelector('{button}'); b?.click(); return !!b"), 30, button)
        alert = "return document.getElementById('alert').innerText"
        shown = until(lambda: script(alert), 30, "no refusal")
        time.sleep(5)
        if not script(alert):
            raise Bug(f"5 s later the page says nothing of: {shown!r}")
    finally:
        driver(session, method="DELETE")
        process.terminate()


run(main)
