"""Promise: JDBC works unchanged, and a statement that a merge fails with 0A000 works once it is prepared again.

Trigger: a pooled JDBC connection inserts rows with RETURN_GENERATED_KEYS, which the driver sends as RETURNING *. It calls
prepareStatement anew for each insert. A merge drops a column that the application never names.
Right: as on PostgreSQL, the driver prepares the statement again, and inserts go on (one failure would be within the promise).
The control leaves the merge out.

Status: fixed
"""

import glob
import subprocess
from urllib.parse import urlparse

from lib import Bug, CONTROL, Cluster, HOME, Postgres, rows, run


APPLICATION = """
import java.sql.*;
public class Application {
  public static void main(String[] arguments) throws Exception {
    Connection connection = DriverManager.getConnection(arguments[0]);
    var input = new java.util.Scanner(System.in);
    while (input.hasNextLine()) {
      try (var insert = connection.prepareStatement("INSERT INTO charges (amount) VALUES (?)", Statement.RETURN_GENERATED_KEYS)) {
        insert.setInt(1, Integer.parseInt(input.nextLine()));
        insert.executeUpdate();
        System.out.println("ok");
      } catch (SQLException e) {
        System.out.println(e.getSQLState());
      }
    }
  }
}
"""
TABLE, DROP = "CREATE TABLE charges (id serial PRIMARY KEY, amount int, legacy text)", "ALTER TABLE charges DROP legacy"


def play(url, folder, drop):
    """Gives the outcomes of 20 inserts after the column is dropped."""
    url, source = urlparse(url), f"{folder}/Application.java"
    with open(source, "w") as file:
        file.write(APPLICATION)
    driver = glob.glob(f"{HOME}/**/postgresql-*.jar", recursive=True)[0]
    address = f"jdbc:postgresql://127.0.0.1:{url.port}{url.path}?user={url.username}&password={url.password}"
    with subprocess.Popen(
        ["java", "-cp", driver, source, address], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
    ) as application:

        def insert():
            print(1, file=application.stdin, flush=True)
            return application.stdout.readline().strip()

        assert [insert() for _ in range(10)] == ["ok"] * 10
        if not CONTROL:
            drop()
        return [insert() for _ in range(20)]


def main():
    postgres = Postgres()
    rows(postgres.connect(), TABLE)
    assert play(postgres.url, postgres.dir, lambda: rows(postgres.connect(), DROP)) == ["ok"] * 20

    cluster = Cluster()
    cluster.sql("production", TABLE)
    cluster.branch("tidy", DROP)
    failed = [outcome for outcome in play(cluster.url(), cluster.dir, lambda: cluster.merge("tidy")) if outcome != "ok"]
    if len(failed) > 1:
        raise Bug(f"{len(failed)} of 20 inserts after the merge failed with {set(failed)}; on PostgreSQL none did")


run(main)
