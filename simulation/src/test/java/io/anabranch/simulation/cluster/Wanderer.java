package io.anabranch.simulation.cluster;

import io.anabranch.gateway.frontend.SqlConnection;
import io.anabranch.simulation.World;
import java.util.List;

/** One row whose primary key keeps changing, within its shard and across shards. */
final class Wanderer {
  private static final String ROW = " WHERE seat >= 100";

  private final World world;

  Wanderer(World world, Client client) {
    this.world = world;
    // In a transaction, a late copy of the insert cannot commit once the row has moved on.
    client.insist(
        Ledger.PRODUCTION,
        sql ->
            sql.run("BEGIN; INSERT INTO seats VALUES (10, 100, 0) ON CONFLICT DO NOTHING; COMMIT"));
  }

  /** Runs a statement that must meet the row once, wherever it is. */
  void chase(SqlConnection sql) {
    String statement =
        world.pick(
            List.of(
                "UPDATE seats SET flight = "
                    + world.random().nextInt(10, 20)
                    + ROW
                    + " RETURNING seat",
                "UPDATE seats SET seat = seat + 1" + ROW + " RETURNING seat",
                "UPDATE seats SET holder = holder + 1" + ROW + " RETURNING seat",
                "SELECT seat FROM seats" + ROW + " LIMIT 1 FOR UPDATE",
                "SELECT seat FROM seats" + ROW));
    List<List<String>> rows = sql.run(statement);
    world.check(rows.size() == 1, "a statement meets a moving row once", statement, rows);
    world.count("moving row");
  }
}
