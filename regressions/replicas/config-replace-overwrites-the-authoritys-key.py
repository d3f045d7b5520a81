"""If ca.pem has been moved away, `config replace` overwrites ca.key with a new authority's key, and reports success.

Promise: `config credentials` generates what is missing; `config replace` gives credentials with which the new machine joins.
Trigger: ca.pem, the public file that users need, is moved, not copied. Then a node is replaced.
Right: ca.key, of which there is no other copy, is kept; the command refuses or uses it. The control copies ca.pem.

Status: fixed
"""

import shutil
import subprocess
import tempfile

from lib import CONTROL, HOME, expect, run


def main():
    with tempfile.TemporaryDirectory() as folder:
        file = shutil.copy(f"{HOME}/deploy/cluster.toml", folder)
        subprocess.run([f"{HOME}/anabranch", "config", "credentials", file], check=True, capture_output=True)
        key = open(f"{folder}/credentials/ca.key").read()
        (shutil.copy if CONTROL else shutil.move)(f"{folder}/credentials/ca.pem", f"{folder}/for-users.pem")
        done = subprocess.run(
            [f"{HOME}/anabranch", "config", "replace", file, "production-2", "--host", "db-9.example.com"],
            capture_output=True,
            text=True,
        )
        print(done.returncode, done.stdout, done.stderr)
        expect(open(f"{folder}/credentials/ca.key").read() == key, True, "the cluster's ca.key still exists")


run(main)
