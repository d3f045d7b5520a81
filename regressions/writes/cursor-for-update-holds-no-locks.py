"""Row locks are exclusive and last until their transaction ends, as in PostgreSQL; node-postgres's cursors work unchanged.

Trigger: two workers each open `SELECT ... FOR UPDATE SKIP LOCKED` with pg-cursor (which binds a named portal) and no BEGIN.
The implicit transaction lasts until the cursor is closed, and both cursors stay open.
Right: as on PostgreSQL, the workers get different jobs.
The control sends BEGIN first. The script needs node, and installs pg and pg-cursor with npm unless NODE_PATH has them.

Status: fixed
"""

import json
import os
import subprocess

from lib import CONTROL, Cluster, Postgres, expect, rows, run


WORKERS = """
const {Client} = require('pg'), Cursor = require('pg-cursor');
async function claim() {
  const client = new Client(process.env.URL);
  await client.connect();
  if (process.env.BEGIN) await client.query('BEGIN');
  const cursor = client.query(new Cursor('SELECT id FROM jobs ORDER BY id LIMIT 3 FOR UPDATE SKIP LOCKED'));
  return (await cursor.read(3)).map(row => row.id);
}
(async () => { console.log(JSON.stringify([await claim(), await claim()])); process.exit(0); })();
"""


def play(connection, url, folder):
    rows(connection, "CREATE TABLE jobs (id int PRIMARY KEY)", "INSERT INTO jobs SELECT n FROM generate_series(1, 6) n")
    env = {**os.environ, "URL": url, "BEGIN": "yes" if CONTROL else ""}
    return json.loads(
        subprocess.run(
            ["node", "-e", WORKERS], env=env, cwd=folder, check=True, stdout=subprocess.PIPE, timeout=60
        ).stdout
    )


def main():
    postgres, cluster = Postgres(), Cluster()
    if "NODE_PATH" not in os.environ:
        subprocess.run(
            ["npm", "install", "--prefix", cluster.dir, "pg@8.23.1", "pg-cursor@2.22.1"],
            check=True,
            capture_output=True,
        )
    right = play(postgres.connect(), postgres.url, cluster.dir)
    assert right == [[1, 2, 3], [4, 5, 6]], right
    expect(play(cluster.connect(), cluster.url(), cluster.dir), right, "the jobs that two open cursors hold")


run(main)
