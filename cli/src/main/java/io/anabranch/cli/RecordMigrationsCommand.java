package io.anabranch.cli;

import io.anabranch.api.ApiClient;
import io.anabranch.api.ApiException;
import io.anabranch.api.BranchList;
import io.anabranch.api.Diff;
import io.anabranch.api.MergeStatus;
import io.anabranch.api.Problem;
import io.anabranch.bench.workload.Database;
import io.anabranch.cli.migrations.HistoryCopy;
import io.anabranch.cli.migrations.Reverts;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Records in production the migrations that a merged branch ran. */
@Command(
    name = "record-migrations",
    description = {
      "Bring production's history of migrations up to date with a merged branch's, so that they do not run again.",
      "It logs in to both as you, so it needs the roles application and developer. It can be repeated."
          + " Exits 3 if the branch has unmerged edits, or a revert or a reset has made its history unsure."
    })
final class RecordMigrationsCommand extends Subcommand implements Runnable {
  record Recorded(String branch, List<String> tables, List<String> statements, boolean applied) {}

  @Parameters(paramLabel = "NAME")
  String branch = "";

  @Option(
      names = "--table",
      paramLabel = "TABLE",
      description = "A history table to copy besides those of the usual tools. May be repeated.")
  List<String> tables = new ArrayList<>();

  @Option(names = "--dry-run", description = "Print the statements, and do not run them.")
  boolean dryRun;

  @Override
  public void run() {
    ApiClient client = tool.client();
    String productionUrl = client.url("production").url();
    Diff diff = requireMerged(client);
    try (Connection production = connect(productionUrl);
        Connection source = connect(client.url(branch).url())) {
      var copy = new HistoryCopy(production, source, tables, () -> client.waitForBranch(branch));
      HistoryCopy.Plan plan = copy.plan(diff);
      // A migration may have begun on the branch while its history was read.
      requireMerged(client);
      requireNoReset(client, plan);
      requireNoRevert(client, plan);
      if (!dryRun) {
        copy.run(plan);
      }
      tool.print(
          new Recorded(branch, plan.tables(), plan.statements(), !dryRun),
          RecordMigrationsCommand::words);
    } catch (SQLException e) {
      throw new ApiException(
          Problem.Kind.FAILED,
          "the history may not be recorded; it is safe to try again. " + e.getMessage());
    }
  }

  private Diff requireMerged(ApiClient client) {
    Diff diff = client.diff(branch);
    if (!diff.changes().isEmpty() || !diff.conflicts().isEmpty()) {
      throw new ApiException(
          Problem.Kind.REFUSED,
          "branch " + branch + " has unmerged edits; run: anabranch merge request " + branch);
    }
    if (listing(client).merge() == MergeStatus.State.REVERTED) {
      throw new ApiException(
          Problem.Kind.REFUSED,
          "the merge of " + branch + " was reverted, so production lacks its migrations");
    }
    return diff;
  }

  private void requireNoReset(ApiClient client, HistoryCopy.Plan plan) {
    if (listing(client).merge() == null) {
      return;
    }
    List<String> lost = new ArrayList<>(client.mergeStatus(branch).lostHistory());
    lost.retainAll(plan.tables());
    if (!lost.isEmpty()) {
      throw new ApiException(
          Problem.Kind.REFUSED,
          "a reset of %s discarded its history in %s; mark its migrations as run in production, with your tool or by hand"
              .formatted(branch, String.join(", ", lost)));
    }
  }

  /** Nothing tells which rows of a history go with which merge, so a person has to choose. */
  private void requireNoRevert(ApiClient client, HistoryCopy.Plan plan) {
    if (plan.statements().isEmpty()) {
      return;
    }
    Reverts.affecting(listing(client), client.merges())
        .ifPresent(reverted -> {
          throw new ApiException(
              Problem.Kind.REFUSED,
              "merge %d of %s was reverted, so the history of %s may list migrations that production lacks. Run on production those of these statements that still hold:\n%s;"
                  .formatted(
                      reverted.id(),
                      reverted.branch(),
                      branch,
                      String.join(";\n", plan.statements())));
        });
  }

  private BranchList.Entry listing(ApiClient client) {
    return client.branches().branches().stream()
        .filter(listed -> listed.name().equals(branch))
        .findFirst()
        .orElseThrow(
            () -> new ApiException(Problem.Kind.NOT_FOUND, "branch " + branch + " was dropped"));
  }

  private Connection connect(String url) throws SQLException {
    return Database.of(Database.trusting(url, tool.authority()), List.of()).connect();
  }

  private static String words(Recorded recorded) {
    if (recorded.tables().isEmpty()) {
      return "-- There is no table of a known migration tool. Name yours with --table.";
    }
    String outcome =
        recorded.statements().isEmpty()
            ? "Already up to date"
            : recorded.applied() ? "Recorded in production" : "Not run";
    return recorded.statements().stream()
            .map(statement -> Words.plainLines(statement) + ";\n")
            .collect(Collectors.joining())
        + Words.plain("-- " + outcome + ": " + String.join(", ", recorded.tables()) + ".");
  }
}
