"""A token file with a second line makes the command print the token, in a stack trace.

Promise: a token is shown once; with --json, standard output is one JSON document, also for errors.
Trigger: the file of --token-file (or ANABRANCH_TOKEN) has another line after the token, such as a comment.
Right: a plain error that does not hold the token. The control's file has only the token.

Status: fixed
"""

import os
import subprocess

from lib import CONTROL, Cluster, HOME, expect, run


def main():
    cluster = Cluster(memory="512MB")
    token = cluster.must("user", "add", "ci", "--role", "developer")["token"]
    with open(os.open(f"{cluster.dir}/token", os.O_CREAT | os.O_WRONLY, 0o600), "w") as file:
        file.write(token + "\n" + ("" if CONTROL else "# replaced in January\n"))
    done = subprocess.run(
        [f"{HOME}/anabranch", "user", "me", "--dir", cluster.dir, "--token-file", f"{cluster.dir}/token", "--json"],
        capture_output=True,
        text=True,
    )
    expect(
        {"prints the token": token in done.stdout + done.stderr, "prints JSON": done.stdout.startswith("{")},
        {"prints the token": False, "prints JSON": True},
        "the command",
    )


run(main)
