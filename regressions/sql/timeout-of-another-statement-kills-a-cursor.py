"""Portals belong to savepoints, and a timeout cancels the statement that ran too long, as in PostgreSQL.

Trigger: a JDBC job reads a selective query with a fetch size. Under a later savepoint other statements hit their statement_timeout, and
are rolled back to that savepoint. The job then reads on.
Right: as on PostgreSQL, the cursor gives all its rows.
The control lets those statements fail with a division by zero. The script needs `java` on the PATH, and takes the driver from the checkout.

Status: fixed
"""

import glob
import subprocess
from urllib.parse import urlparse

from lib import CONTROL, Cluster, HOME, Postgres, expect, rows, run


JOB = """
import java.sql.*;
public class Job {
  public static void main(String[] arguments) throws Exception {
    Connection connection = DriverManager.getConnection(arguments[0]);
    connection.setAutoCommit(false);
    Statement query = connection.createStatement(), other = connection.createStatement();
    query.setFetchSize(550);
    ResultSet rows = query.executeQuery(
        "SELECT id, repeat(p, 30) FROM t WHERE id < 600 OR id > 99990 OR md5(repeat(p, 300)) = 'x' ORDER BY id");
    for (int i = 0; i < 10; i++) {
      Savepoint savepoint = connection.setSavepoint();
      other.execute("SET LOCAL statement_timeout = 50");
      try { other.execute(arguments[1]); } catch (SQLException expected) { }
      connection.rollback(savepoint);
    }
    try {
      int count = 0;
      while (rows.next()) count++;
      System.out.println(count + " rows");
    } catch (SQLException e) {
      System.out.println(e.getSQLState());
    }
  }
}
"""
OTHER = "SELECT 1 / 0" if CONTROL else "SELECT count(*) FROM t WHERE md5(repeat(p, 900)) = 'x'"


def play(connection, url, folder):
    """Gives the outcomes of up to six jobs."""
    rows(
        connection,
        "CREATE TABLE t (id int PRIMARY KEY, p text)",
        "INSERT INTO t SELECT n, md5(n::text) FROM generate_series(1, 100000) n",
    )
    url, source = urlparse(url), f"{folder}/Job.java"
    with open(source, "w") as file:
        file.write(JOB)
    driver = glob.glob(f"{HOME}/**/postgresql-*.jar", recursive=True)[0]
    address = f"jdbc:postgresql://127.0.0.1:{url.port}{url.path}?user={url.username}&password={url.password}"
    for _ in range(6):
        yield subprocess.run(
            ["java", "-cp", driver, source, address, OTHER], check=True, stdout=subprocess.PIPE, text=True
        ).stdout.strip()


def main():
    postgres, cluster = Postgres(), Cluster(shards=1)
    assert next(play(postgres.connect(), postgres.url, cluster.dir)) == "609 rows"
    for outcome in play(cluster.connect(), cluster.url(), cluster.dir):
        expect(outcome, "609 rows", "the cursor")


run(main)
