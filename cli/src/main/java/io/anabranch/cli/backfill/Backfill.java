package io.anabranch.cli.backfill;

import com.google.common.base.Throwables;
import io.anabranch.api.BackfillPlan;
import io.anabranch.cli.backfill.ProgressTable.Position;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.LongConsumer;
import java.util.function.ToLongFunction;

/** Runs all the parts of a backfill side by side, from wherever an earlier run left each. */
public final class Backfill {
  /** Opens a connection to production. */
  public interface Login {
    Connection connect() throws SQLException;
  }

  /**
   * How a backfill ended.
   *
   * @param rowsChanged also by the runs that this one carried on
   */
  public record Result(long rowsChanged, boolean alreadyFinished) {}

  /** Production's schema has changed, so the backfill needs a new plan to carry on. */
  public static final class Outdated extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  private final BackfillPlan plan;
  private final Login login;
  private final Map<BackfillPlan.Part, Position> positions = new ConcurrentHashMap<>();

  public Backfill(BackfillPlan plan, Login login) {
    this.plan = plan;
    this.login = login;
  }

  /**
   * Returns when every row has been passed.
   *
   * @param repeat whether a backfill that has finished starts again
   * @param progress is told how many rows have been passed
   */
  public Result run(boolean repeat, LongConsumer progress)
      throws SQLException, InterruptedException {
    try (var session = new RetryingSession(login)) {
      if (session.call(connection -> open(connection, repeat))) {
        if (!repeat) {
          return new Result(sum(Position::changed), true);
        }
        session.call(this::startAgain);
        positions.clear();
      }
    }
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      var parts = new ExecutorCompletionService<Position>(threads);
      for (BackfillPlan.Part part : plan.parts()) {
        var _ =
            parts.submit(() ->
                new PartRunner(plan, part)
                    .run(
                        login,
                        position -> {
                          positions.put(part, position);
                          progress.accept(sum(Position::passed));
                        }));
      }
      try {
        for (int left = plan.parts().size(); left > 0; left--) {
          parts.take().get();
        }
      } catch (ExecutionException e) {
        Throwable cause = Objects.requireNonNull(e.getCause());
        Throwables.throwIfInstanceOf(cause, SQLException.class);
        Throwables.throwIfUnchecked(cause);
        throw new IllegalStateException(e);
      } finally {
        threads.shutdownNow();
      }
    }
    return new Result(sum(Position::changed), false);
  }

  /** Returns whether the backfill has finished. A statement that is not valid leaves no trace. */
  private boolean open(Connection connection, boolean repeat) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      statement.execute("EXPLAIN " + plan.head() + " WHERE " + plan.condition());
    }
    connection.commit();
    var table = new ProgressTable(connection, plan);
    table.open();
    for (BackfillPlan.Part part : plan.parts()) {
      positions.put(part, table.read(part, repeat));
    }
    return positions.values().stream().allMatch(Position::finished);
  }

  /** Returns false if another run, or an earlier try of this one, has started it again already. */
  private boolean startAgain(Connection connection) throws SQLException {
    var table = new ProgressTable(connection, plan);
    for (BackfillPlan.Part part : plan.parts()) {
      Position end = Objects.requireNonNull(positions.get(part));
      if (!table.advance(part, end, new Position(end.step() + 1, List.of(), false, 0, 0))) {
        return false;
      }
    }
    connection.commit();
    return true;
  }

  private long sum(ToLongFunction<Position> count) {
    return positions.values().stream().mapToLong(count).sum();
  }
}
