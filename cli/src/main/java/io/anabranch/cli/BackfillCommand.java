package io.anabranch.cli;

import io.anabranch.api.ApiClient;
import io.anabranch.api.ApiException;
import io.anabranch.api.BackfillPlan;
import io.anabranch.api.Operation;
import io.anabranch.api.Problem;
import io.anabranch.api.sql.RetryingSession;
import io.anabranch.cli.backfill.Backfill;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.function.LongConsumer;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Runs one UPDATE or DELETE on production in small transactions. */
@Command(
    name = "backfill",
    description = {
      "Run one UPDATE or DELETE on production in small transactions, on all shards at once.",
      "It logs in as you, so it needs the role application. If it is stopped, the same command carries on, and no row is changed twice."
    })
final class BackfillCommand extends Subcommand implements Callable<Integer> {
  /** The catalog records a swap a little after the shards make it. */
  private static final Duration CATALOG_LAG = Duration.ofMillis(100);

  @Parameters(paramLabel = "SQL")
  String sql = "";

  @Option(
      names = "--repeat",
      description = "Run it again, if the same statement has finished before.")
  boolean repeat;

  @Override
  public Integer call() throws InterruptedException {
    ApiClient client = tool.client();
    BackfillPlan plan = client.planBackfill(sql);
    Backfill.Result result;
    try (var bar = tool.progress()) {
      result =
          run(
              client,
              plan,
              rows -> bar.update("backfilling", rows, plan.rows(), Operation.Unit.ROWS));
    } catch (SQLException e) {
      throw new ApiException(
          Problem.Kind.FAILED,
          "the backfill stopped. Its finished batches stay, and the same statement carries on after them. "
              + e.getMessage());
    }
    if (result.alreadyFinished() && !repeat && Boolean.TRUE.equals(plan.readsClock())) {
      throw new ApiException(
          Problem.Kind.REFUSED,
          "nothing was changed, since this statement has finished before. It reads the time, so it would do something else now. To run it again, add --repeat");
    }
    tool.print(result, BackfillCommand::words);
    return ExitCode.DONE;
  }

  private Backfill.Result run(ApiClient client, BackfillPlan first, LongConsumer progress)
      throws SQLException, InterruptedException {
    BackfillPlan plan = first;
    RetryingSession.Login login = production(client);
    for (boolean restart = repeat; ; restart = false) {
      try {
        return new Backfill(plan, login).run(restart, progress);
      } catch (Backfill.Outdated _) {
        Thread.sleep(CATALOG_LAG);
        plan = client.planBackfillAgain(sql);
      }
    }
  }

  private static String words(Backfill.Result result) {
    String rows = Words.count(result.rowsChanged());
    return result.alreadyFinished()
        ? "This backfill has finished before. Rows changed then: "
            + rows
            + ". To run it again, add --repeat."
        : "The backfill has finished. Rows changed: " + rows + ".";
  }
}
