"""Promise: JDBC works unchanged, and no acknowledged production write is lost or changed by a merge.

Trigger: a pooled JDBC connection edits rows through updatable result sets, with a new statement each time. A merge
drops an earlier column that the application never names.
Right: as on PostgreSQL, updateInt("paid", ...) and updateRow() write the column "paid" and no other.
The control leaves the merge out.

Status: fixed
"""

import glob
import subprocess
from urllib.parse import urlparse

from lib import CONTROL, Cluster, HOME, Postgres, expect, rows, run

APPLICATION = """
import java.sql.*;
public class Application {
  public static void main(String[] arguments) throws Exception {
    Connection connection = DriverManager.getConnection(arguments[0]);
    var input = new java.util.Scanner(System.in);
    while (input.hasNextLine()) {
      try (var query = connection.createStatement(ResultSet.TYPE_FORWARD_ONLY, ResultSet.CONCUR_UPDATABLE);
          var invoice = query.executeQuery("SELECT id, amount, paid FROM invoices WHERE id = " + input.nextLine())) {
        invoice.next();
        invoice.updateInt("paid", 7);
        invoice.updateRow();
        System.out.println("ok");
      } catch (SQLException e) {
        System.out.println(e.getSQLState());
      }
    }
  }
}
"""
SETUP = (
    "CREATE TABLE invoices (id int PRIMARY KEY, legacy text, amount int, paid int, note text)",
    "INSERT INTO invoices VALUES (1, '', 1000, 0, ''), (2, '', 2000, 0, '')",
)
DROP = "ALTER TABLE invoices DROP legacy"
READ = "SELECT id, amount, paid FROM invoices ORDER BY id"


def play(url, folder, drop):
    """Pays one invoice before the column is dropped, and one after."""
    url, source = urlparse(url), f"{folder}/Application.java"
    with open(source, "w") as file:
        file.write(APPLICATION)
    driver = glob.glob(f"{HOME}/**/postgresql-*.jar", recursive=True)[0]
    address = f"jdbc:postgresql://127.0.0.1:{url.port}{url.path}?user={url.username}&password={url.password}"
    with subprocess.Popen(
        ["java", "-cp", driver, source, address], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
    ) as application:

        def pay(invoice):
            print(invoice, file=application.stdin, flush=True)
            return application.stdout.readline().strip()

        assert pay(1) == "ok"
        if not CONTROL:
            drop()
        return pay(2)


def main():
    postgres = Postgres()
    theirs = postgres.connect()
    rows(theirs, *SETUP)
    right = play(postgres.url, postgres.dir, lambda: rows(theirs, DROP)), rows(theirs, READ)
    assert right == ("ok", [(1, 1000, 7), (2, 2000, 7)]), right

    cluster = Cluster()
    cluster.sql("production", *SETUP)
    cluster.branch("tidy", DROP)
    got = play(cluster.url(), cluster.dir, lambda: cluster.merge("tidy")), cluster.sql("production", READ)
    expect(got, right, "the outcome, and the invoices' (id, amount, paid)")


run(main)
