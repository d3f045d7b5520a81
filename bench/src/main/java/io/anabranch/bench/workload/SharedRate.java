package io.anabranch.bench.workload;

import java.sql.SQLException;
import java.util.OptionalInt;

/**
 * The writes a second that the cycle asks of all load machines together. It is a row in production,
 * which they can all reach, so the rate can change while their ledgers go on.
 */
public final class SharedRate {
  private SharedRate() {}

  public static void create(Database production, int writesPerSecond) {
    production.execute(
        "CREATE TABLE IF NOT EXISTS bench_rate (id int PRIMARY KEY, writes_per_second int)");
    set(production, writesPerSecond);
  }

  public static void set(Database production, int writesPerSecond) {
    production.execute(
        "INSERT INTO bench_rate VALUES (1, %1$d) ON CONFLICT (id) DO UPDATE SET writes_per_second = %1$d"
            .formatted(writesPerSecond));
  }

  /** Returns the rate, or nothing while a fault keeps it from being read. */
  public static OptionalInt get(ClientConnection production) {
    try {
      return OptionalInt.of(
          Math.toIntExact(
              Database.number(
                  production.connection(),
                  "SELECT writes_per_second FROM bench_rate WHERE id = 1")));
    } catch (SQLException _) {
      production.close();
      return OptionalInt.empty();
    }
  }
}
