"""An open transaction survives a swap with its locks. It gets 40001 only if its writes do not fit, its table is dropped or rekeyed, or
the table's meaning changed.

Trigger: a JDBC batch job reads `ORDER BY id LIMIT 6 FOR UPDATE` with a fetch size, in a transaction. Between two fetches a merge adds
a nullable column that the job never names.
Right: the job gets its six rows and commits.
The control leaves the LIMIT out, and keeps the merge. The script needs `java` on the PATH, and takes the driver from the checkout.

Status: fixed
"""

import glob
import subprocess
from urllib.parse import urlparse

from lib import CONTROL, Cluster, HOME, expect, run


JOB = """
import java.sql.*;
public class Job {
  public static void main(String[] arguments) throws Exception {
    Connection connection = DriverManager.getConnection(arguments[0]);
    connection.setAutoCommit(false);
    Statement query = connection.createStatement();
    query.setFetchSize(2);
    ResultSet rows = query.executeQuery(arguments[1]);
    System.out.println("open");
    System.in.read();
    try {
      int count = 0;
      while (rows.next()) count++;
      connection.commit();
      System.out.println(count + " rows");
    } catch (SQLException e) {
      System.out.println(e.getSQLState() + " " + e.getMessage());
    }
  }
}
"""


def main():
    cluster = Cluster()
    cluster.sql(
        "production", "CREATE TABLE jobs (id int PRIMARY KEY)", "INSERT INTO jobs SELECT n FROM generate_series(1, 6) n"
    )
    cluster.branch("note", "ALTER TABLE jobs ADD note text")
    url, source = urlparse(cluster.url()), f"{cluster.dir}/Job.java"
    with open(source, "w") as file:
        file.write(JOB)
    driver = glob.glob(f"{HOME}/**/postgresql-*.jar", recursive=True)[0]
    address = f"jdbc:postgresql://127.0.0.1:{url.port}{url.path}?user={url.username}&password={url.password}"
    query = f"SELECT id FROM jobs ORDER BY id {'' if CONTROL else 'LIMIT 6'} FOR UPDATE"
    with subprocess.Popen(
        ["java", "-cp", driver, source, address, query], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
    ) as job:
        assert job.stdout.readline() == "open\n"
        cluster.merge("note")
        expect(job.communicate("\n", timeout=60)[0].strip(), "6 rows", "the job's outcome")


run(main)
