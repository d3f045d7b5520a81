package io.anabranch.cli.backfill;

import com.google.common.base.Throwables;
import io.anabranch.api.ApiException;
import io.anabranch.api.BackfillPlan;
import io.anabranch.api.Problem;
import io.anabranch.api.sql.RetryingSession;
import io.anabranch.api.sql.RetryingSession.Login;
import io.anabranch.cli.backfill.ProgressTable.Position;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.LongConsumer;

/** Runs all the parts of a backfill side by side, from wherever an earlier run left each. */
public final class Backfill {
  private static final Duration SILENCE = Duration.ofMinutes(2);

  /**
   * The driver would use the zone of whichever machine carries the backfill on. And a client that
   * hangs must not keep the application's rows locked.
   */
  private static final String SETTINGS =
      "SET TIME ZONE 'UTC'; SET application_name = 'anabranch backfill'; SET idle_in_transaction_session_timeout = '2s'";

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

  private static final int MOST_PASSES = 3;

  private final BackfillPlan plan;
  private final Login login;

  public Backfill(BackfillPlan plan, Login login) {
    this.plan = plan;
    this.login = login.with(SILENCE, SETTINGS);
  }

  /**
   * Returns when every row has been passed.
   *
   * @param repeat whether a backfill that has finished starts again
   * @param progress is told how many rows have been passed
   */
  public Result run(boolean repeat, LongConsumer progress)
      throws SQLException, InterruptedException {
    int passes = 0;
    for (boolean first = true; ; first = false) {
      boolean again = first && repeat;
      Pass pass;
      try (var session = new RetryingSession(login)) {
        pass = session.call(connection -> review(connection, again));
      }
      switch (pass.state()) {
        case JUST_FINISHED -> {
          return new Result(pass.rowsChanged(), false);
        }
        case FINISHED_BEFORE -> {
          return new Result(pass.rowsChanged(), first);
        }
        case BEGUN -> passes++;
        case UNDER_WAY -> {}
      }
      if (passes > MOST_PASSES) {
        throw new ApiException(
            Problem.Kind.REFUSED,
            ("rows took other keys during each of %d passes, so the backfill may have missed some. It has"
                    + " changed %d, none twice. Run it again when keys stay, or if few rows are left, run its statement in SQL")
                .formatted(MOST_PASSES, pass.rowsChanged()));
      }
      try {
        runParts(pass, progress);
      } catch (PartRunner.NewKey _) {
        // The next review sees it too, and decides.
      }
    }
  }

  private void runParts(Pass pass, LongConsumer progress)
      throws SQLException, InterruptedException {
    Map<Integer, Long> passed = new ConcurrentHashMap<>();
    pass.parts().forEach(row -> passed.put(row.part(), row.position().passed()));
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      var parts = new ExecutorCompletionService<Position>(threads);
      for (BackfillPlan.Part part : plan.parts()) {
        var _ =
            parts.submit(() ->
                new PartRunner(plan, part, pass.keys())
                    .run(
                        login,
                        position -> {
                          passed.put(part.number(), position.passed());
                          progress.accept(
                              passed.values().stream().mapToLong(Long::longValue).sum());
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
  }

  /** A statement that is not valid leaves no trace. */
  private Pass review(Connection connection, boolean repeat) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      statement.execute("EXPLAIN " + plan.head() + " WHERE " + plan.condition());
    }
    connection.commit();
    new ProgressTable(connection, plan).create();
    return Pass.review(connection, plan, repeat);
  }
}
