package io.anabranch.simulation.cluster;

import io.anabranch.simulation.World;
import java.util.Base64;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Tables that are large enough to come by themselves, and that no statement asks for. */
final class Archives {
  static final List<String> TABLES = List.of("letters", "receipts", "scans");
  static final int ROWS = 200;

  private final World world;
  private final Client client;

  Archives(World world, Client client) {
    this.world = world;
    this.client = client;
    for (String table : TABLES) {
      run(
          "CREATE TABLE IF NOT EXISTS %s (id int PRIMARY KEY, n int, words text, UNIQUE (id, n))"
              .formatted(table));
      run(
          IntStream.range(0, ROWS)
              .mapToObj(id -> "(%d, 0, '%s')".formatted(id, words()))
              .collect(
                  Collectors.joining(
                      ", ", "INSERT INTO " + table + " VALUES ", " ON CONFLICT DO NOTHING")));
    }
  }

  private String words() {
    byte[] bytes = new byte[400];
    world.random().nextBytes(bytes);
    return Base64.getEncoder().encodeToString(bytes);
  }

  void change() {
    for (String table : TABLES) {
      run("UPDATE %s SET n = n + 1 WHERE id %% 7 = %d".formatted(table, world.random().nextInt(7)));
      run("DELETE FROM %s WHERE id %% 31 = %d".formatted(table, world.random().nextInt(31)));
    }
  }

  void audit() {
    audit(TABLES);
  }

  void audit(List<String> tables) {
    for (String table : tables) {
      String all = "SELECT * FROM " + table + " ORDER BY id";
      world.check(
          client
              .insist(Developer.CHANGED, sql -> sql.run(all))
              .equals(client.insist(Ledger.PRODUCTION, sql -> sql.run(all))),
          "a table that came late has every change",
          table);
    }
  }

  void run(String text) {
    client.insist(Ledger.PRODUCTION, sql -> sql.run(text));
  }
}
