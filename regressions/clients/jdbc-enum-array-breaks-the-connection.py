"""JDBC declares an array of an enum by its OID, and is told text[]. At a statement's fifth use it throws and loses its connection, though that INSERT commits.

Status: fixed
"""
import glob
import subprocess
from urllib.parse import urlparse

from lib import CONTROL, HOME, Cluster, Postgres, expect, rows, run

CLIENT = """
import java.sql.*;

public class Client {
  public static void main(String[] words) throws Exception {
    Connection c = DriverManager.getConnection(words[0], words[1], words[2]);
    try (var insert = c.prepareStatement("INSERT INTO invoices VALUES (?, ?, ?)")) {
      // The driver asks for the types at the fifth use.
      for (int id = 1; id <= 6; id++) {
        insert.setInt(1, id);
        insert.setArray(2, c.createArrayOf(words[3], new String[] {"new", "paid"}));
        insert.setTimestamp(3, new Timestamp(0));
        insert.executeUpdate();
      }
      System.out.println("inserted");
    } catch (RuntimeException | SQLException e) {
      System.out.println(e);
    }
    for (int id = 1; id <= 1; id++) {
      try (var query = c.prepareStatement("SELECT cents FROM accounts WHERE id = ?")) {
        query.setInt(1, id);
        ResultSet found = query.executeQuery();
        found.next();
        System.out.println("account " + id + " has " + found.getInt(1));
      } catch (RuntimeException | SQLException e) {
        System.out.println(e);
      }
    }
  }
}
"""
ELEMENT = "text" if CONTROL else "status"


def answers(server, url, folder):
    rows(
        server.connect(),
        "CREATE TYPE status AS ENUM ('new', 'paid')",
        f"CREATE TABLE invoices (id int PRIMARY KEY, history {ELEMENT}[], at timestamptz)",
        "CREATE TABLE accounts (id int PRIMARY KEY, cents int)",
        "INSERT INTO accounts VALUES (1, 100)",
    )
    url, driver = urlparse(url), glob.glob(f"{HOME}/**/postgresql-*.jar", recursive=True)[0]
    address = f"jdbc:postgresql://{url.hostname}:{url.port}{url.path}?socketTimeout=20"
    command = ["java", "-cp", driver, f"{folder}/Client.java", address, url.username, url.password or "", ELEMENT]
    return subprocess.run(command, check=True, capture_output=True, text=True, timeout=120).stdout.splitlines()


def main():
    cluster, postgres = Cluster(), Postgres()
    with open(f"{cluster.dir}/Client.java", "w") as file:
        file.write(CLIENT)
    got, right = answers(cluster, cluster.url(), cluster.dir), answers(postgres, postgres.url, cluster.dir)
    print("rows that were inserted:", cluster.sql("production", "SELECT count(*) FROM invoices")[0][0])
    expect(got, right, "what the application saw")


run(main)
