package io.anabranch.cli;

import io.anabranch.api.ApiClient;
import io.anabranch.api.ApiException;
import io.anabranch.api.MergeStatus;
import io.anabranch.api.Problem;
import io.anabranch.bench.workload.Database;
import io.anabranch.cli.local.Temporary;
import java.io.PrintStream;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Tells the story of one migration on a temporary cluster, with the commands' own output. */
@Command(
    name = "demo",
    description =
        "Start a small cluster, change a schema on a branch, see a statement that would break, merge under live writes, check every row, and stop.")
final class DemoCommand extends Subcommand implements Callable<Integer> {
  private static final int SHARDS = 2;
  private static final int REPLICAS = 3;
  private static final String BRANCH = "tax";
  private static final String CHANGE =
      "ALTER TABLE invoices ALTER amount_cents TYPE bigint, ADD tax_cents bigint GENERATED ALWAYS AS (amount_cents / 5) STORED, DROP fax";

  @Option(
      names = "--port",
      paramLabel = "P",
      description = "Use ports P to P+999. Default: some that are free.")
  @Nullable Integer port;

  @Override
  public Integer call() throws InterruptedException {
    say(
        "Starting production and a branch cluster, each with %d shards of %d replicas."
            .formatted(SHARDS, REPLICAS));
    try (Temporary cluster = Temporary.start(SHARDS, REPLICAS, REPLICAS, port)) {
      ApiClient api = cluster.client();
      DemoApplication.Result result;
      try (var application = new DemoApplication(database(api, "production"))) {
        say(
            "Production has %s invoices. An application writes them from now until the end."
                .formatted(Words.count(DemoApplication.ROWS)));
        branch(api);
        beStopped(api, application);
        merge(api, application);
        result = application.stopAndCheck();
      }
      tool.print(
          result,
          done ->
              String.format(
                  Locale.ROOT,
                  "%nThe application made %,d writes, of which %,d failed. Of %,d rows, %,d are wrong.",
                  done.writes(),
                  done.failedWrites(),
                  done.rows(),
                  done.wrongRows()));
      return result.wrongRows() > 0
          ? ExitCode.DIFFERENT
          : result.failedWrites() > 0 ? ExitCode.FAILED : ExitCode.DONE;
    }
  }

  private void branch(ApiClient api) {
    say("1. Branch production, and change the schema there.");
    follow(api, api.createBranch(BRANCH, false, null));
    show("anabranch branch create " + BRANCH, Reports.state(api.branchStatus(BRANCH)));
    database(api, BRANCH).execute(CHANGE);
    show("psql \"$(anabranch url %s)\" -c '%s'".formatted(BRANCH, CHANGE), "ALTER TABLE");

    say("2. The diff plans production's own statements on the new schema. One still writes fax.");
    show("anabranch diff " + BRANCH, Reports.diff(api.diff(BRANCH)));
  }

  private void beStopped(ApiClient api, DemoApplication application) throws InterruptedException {
    say("3. Merge it all the same. It is built, and does not swap while that statement runs.");
    MergeStatus merge = apply(api, application, MergeStatus.State.BLOCKED);
    show(
        "anabranch merge apply " + BRANCH,
        Reports.problem(Objects.requireNonNull(merge.problem())));
  }

  private void merge(ApiClient api, DemoApplication application) throws InterruptedException {
    say("4. Deploy the application without fax. A new request saves waiting for that minute.");
    application.deploy();
    api.cancelMerge(BRANCH);
    show("anabranch merge cancel " + BRANCH, Reports.merge(api.awaitMerge(BRANCH, _ -> {})));
    show(
        "anabranch merge apply " + BRANCH,
        Reports.merge(apply(api, application, MergeStatus.State.MERGED)));
    application.awaitWrites();
  }

  private MergeStatus apply(ApiClient api, DemoApplication application, MergeStatus.State expected)
      throws InterruptedException {
    api.approveMerge(BRANCH, api.requestMerge(BRANCH).revision());
    show("anabranch merge request %1$s && anabranch merge approve %1$s".formatted(BRANCH), "");
    application.awaitWrites();
    api.applyMerge(BRANCH, false);
    MergeStatus merge = MergeCommand.settle(api, BRANCH);
    if (merge.state() != expected) {
      throw new ApiException(Problem.Kind.FAILED, Reports.merge(merge));
    }
    return merge;
  }

  private static Database database(ApiClient api, String name) {
    return Database.of(api.url(name).url(), List.of());
  }

  private void say(String text) {
    story().println("\n" + text);
  }

  private void show(String command, String output) {
    story().print(("$ " + command + "\n" + output).stripTrailing().indent(3));
  }

  private PrintStream story() {
    return tool.json() ? System.err : System.out;
  }
}
