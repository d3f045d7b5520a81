package io.anabranch.simulation.cluster;

import io.anabranch.base.SqlState;
import io.anabranch.gateway.frontend.SqlConnection;
import io.anabranch.simulation.World;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/** Reads several shards of production while money moves between them, in each way that SQL has. */
final class Auditor {
  private final World world;
  private final Ledger ledger;
  private final Exposure exposure;

  Auditor(World world, Ledger ledger, Exposure exposure) {
    this.world = world;
    this.ledger = ledger;
    this.exposure = exposure;
  }

  void audit(SqlConnection sql) {
    try {
      switch (world.random().nextInt(10)) {
        case 0 -> repeatableRead(sql);
        case 1 -> subqueries(sql, "0");
        case 2 -> subqueries(sql, "(SELECT sum(balance) FROM accounts)");
        case 3 -> someEntries(sql);
        case 4 -> inTwoParts(sql);
        case 5 -> ledger.readInstant(sql, Ledger.allAccounts(), " FOR UPDATE");
        default -> ledger.readInstant(sql, Ledger.allAccounts());
      }
    } catch (SqlConnection.Failure e) {
      world.check(exposure == Exposure.ALL, "a read outlives handovers and swaps", e);
      if (!e.state.equals(SqlState.SNAPSHOT_TOO_OLD.code())) {
        throw e;
      }
    }
  }

  /** Leaves some shards out, which may be the only ones that know a commit's stamp. */
  private void someEntries(SqlConnection sql) {
    ledger.readInstant(sql, List.of(anyAccount(), anyAccount(), anyAccount()));
  }

  /** Reads one shard well before the others, whose stamps meanwhile stay behind. */
  private void inTwoParts(SqlConnection sql) {
    ledger.readInstant(
        sql,
        Ledger.allAccounts(),
        (" AND account = %1$d UNION ALL SELECT 0, 0, 0 WHERE pg_sleep(0.4) IS NULL"
                + " UNION ALL SELECT transfer, account, amount FROM entries WHERE account <> %1$d")
            .formatted(anyAccount()));
  }

  private void subqueries(SqlConnection sql, String total) {
    String query =
        "SELECT %1$s, (SELECT balance FROM accounts WHERE id = %2$d), (SELECT coalesce(sum(amount), 0) FROM entries WHERE account = %2$d)"
            .formatted(total, anyAccount());
    List<String> row = sql.run(query).getFirst();
    world.check(
        row.get(0).equals("0") && row.get(1).equals(row.get(2)),
        "the subqueries of a statement read one instant",
        query,
        row);
    world.count("subqueries");
  }

  private void repeatableRead(SqlConnection sql) {
    sql.run("BEGIN ISOLATION LEVEL REPEATABLE READ");
    try {
      Map<Integer, Map<Integer, Integer>> first = ledger.readInstant(sql, Ledger.allAccounts());
      sql.scheduler().sleep(world.between(Duration.ofMillis(2), longestPause()));
      for (List<String> row : sql.run("SELECT id, balance FROM accounts")) {
        int account = Integer.parseInt(row.get(0));
        int sum = first.values().stream().mapToInt(seen -> seen.getOrDefault(account, 0)).sum();
        world.check(
            sum == Integer.parseInt(row.get(1)),
            "the statements of a repeatable read see one instant",
            row,
            sum);
      }
      world.count("repeatable read");
    } finally {
      sql.run("ROLLBACK");
    }
  }

  /** Now and then it is longer than a shard keeps a version that nobody vouches for. */
  private Duration longestPause() {
    return world.chance(0.05) ? Duration.ofSeconds(12) : Duration.ofMillis(300);
  }

  private int anyAccount() {
    return world.random().nextInt(Ledger.ACCOUNTS);
  }
}
