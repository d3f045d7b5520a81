package io.anabranch.bench.cycle;

import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;

import io.anabranch.bench.workload.Charge;
import io.anabranch.bench.workload.Checker;
import io.anabranch.bench.workload.ClientConnection;
import io.anabranch.bench.workload.Database;
import io.anabranch.bench.workload.Dataset;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;

/** A transaction that inserts a row, stays open for ten seconds, inserts another and commits. */
public final class OpenTransaction {
  public static final Duration LENGTH = Duration.ofSeconds(10);

  /** No slice of the load has this account. */
  private static final long ACCOUNT = 0;

  private final Database database;
  private final ClientConnection session;
  private final int firstId;
  private final long began;

  public OpenTransaction(Database database) {
    this.database = database;
    firstId = (int) rowsFrom(0);
    session = new ClientConnection(database);
    try {
      session.connection().setAutoCommit(false);
      insert(firstId);
    } catch (SQLException e) {
      session.close();
      throw Database.failure(e);
    }
    began = System.nanoTime();
  }

  /** Waits out the rest of its time, commits, and returns whether both rows are there. */
  public Checker.Result finish() {
    sleepUninterruptibly(LENGTH.minusNanos(System.nanoTime() - began));
    try (session) {
      insert(firstId + 1);
      session.connection().commit();
    } catch (SQLException e) {
      return Checker.Result.wrong("the open transaction failed: " + e.getMessage());
    }
    return rowsFrom(firstId) == 2
        ? new Checker.Result(2, 0, List.of())
        : Checker.Result.wrong("the open transaction committed, but its rows are missing");
  }

  private void insert(int id) throws SQLException {
    PreparedStatement insert = session.prepare(Charge.insertInto(Dataset.MAIN_TABLE));
    Charge.of(ACCOUNT, id).bind(insert).executeUpdate();
  }

  private long rowsFrom(int id) {
    return database.number(
        "SELECT count(*) FROM "
            + Dataset.MAIN_TABLE
            + " WHERE account_id = "
            + ACCOUNT
            + " AND charge_id >= "
            + id);
  }
}
