package io.anabranch.cli;

import io.anabranch.api.ApiClient;
import io.anabranch.api.ApiException;
import io.anabranch.api.BranchList;
import io.anabranch.api.BranchState;
import io.anabranch.api.Diff;
import io.anabranch.api.MergeStatus;
import io.anabranch.api.Problem;
import io.anabranch.api.Recordings;
import io.anabranch.base.Failpoints;
import io.anabranch.base.SqlState;
import io.anabranch.cli.migrations.HistoryCopy;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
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
          + " Exits 3 if the branch has unmerged edits, a migration's rows stayed behind, or a revert, a rollback or a reset has made its history unsure."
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

  @Option(
      names = "--without-rows",
      description = "Even if a migration's rows stayed behind on the branch.")
  boolean withoutRows;

  @Override
  public void run() {
    ApiClient client = tool.client();
    String productionUrl = client.url("production").url();
    Diff diff = requireMerged(client);
    try (Connection production = connect(productionUrl);
        Connection source = connect(client.url(branch).url())) {
      var copy = new HistoryCopy(production, source, tables, feed(client));
      HistoryCopy.Plan plan = copy.plan(diff);
      // A migration may have begun on the branch while its history was read.
      requireMerged(client);
      MergeStatus merge = listing(client).merge() == null ? null : client.mergeStatus(branch);
      Recordings past = client.recordings(branch);
      requireNoReset(past, plan);
      requireRows(past, plan);
      requireSure(past, plan);
      if (!dryRun) {
        if (merge == null) {
          copy.write(plan);
          copy.commit();
        } else {
          runAndNote(client, merge.id(), Boolean.TRUE.equals(past.takesBeginnings()), copy, plan);
        }
        removeDoubles(copy);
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

  /** Production has its history by now, and a locked branch is to stay as it is. */
  private static void removeDoubles(HistoryCopy copy) throws SQLException {
    try {
      copy.removeDoubles();
    } catch (SQLException e) {
      if (!SqlState.READ_ONLY_SQL_TRANSACTION.code().equals(e.getSQLState())) {
        throw e;
      }
    }
  }

  private HistoryCopy.Feed feed(ApiClient client) {
    return new HistoryCopy.Feed() {
      @Override
      public void catchUp() {
        client.waitForBranch(branch);
      }

      @Override
      public Optional<Map<String, List<Map<String, String>>>> ownKeysIfStopped() {
        return listing(client).state() == BranchState.NEEDS_REBASE
            ? Optional.ofNullable(client.recordings(branch).ownKeys())
            : Optional.empty();
      }
    };
  }

  /**
   * The catalog also hears of it just before the commit, since this command may die just after.
   * That is as late as can be, because whatever it has heard of is never run a second time.
   */
  private void runAndNote(
      ApiClient client, long merge, boolean announces, HistoryCopy copy, HistoryCopy.Plan plan)
      throws SQLException {
    boolean begins = announces && !plan.marks().isEmpty();
    copy.write(plan);
    if (begins) {
      client.recorded(branch, Recordings.Done.of(merge, plan.marks(), true));
    }
    try {
      copy.commit();
    } catch (SQLException e) {
      if (begins && isRolledBack(e)) {
        client.recorded(branch, Recordings.Done.of(merge, List.of(), true));
      }
      throw e;
    }
    Failpoints.reach("recording.committed");
    client.recorded(branch, Recordings.Done.of(merge, plan.marks(), false));
  }

  private static boolean isRolledBack(SQLException ofCommit) {
    String state = Objects.requireNonNullElse(ofCommit.getSQLState(), "");
    return state.matches("(22|23|25|53|54|55)...|40001|40P01");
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

  private void requireNoReset(Recordings past, HistoryCopy.Plan plan) {
    List<String> lost = new ArrayList<>(past.lostTables());
    lost.retainAll(plan.tables());
    if (!lost.isEmpty()) {
      String reason =
          "a reset of %s discarded its history in %s, or a write after its request did; mark its migrations as run in production, with your tool or by hand"
              .formatted(branch, String.join(", ", lost));
      throw plan.statements().isEmpty()
          ? new ApiException(Problem.Kind.REFUSED, reason)
          : unsure(reason, plan);
    }
  }

  /** Once a migration is listed as run, its tool will never give production its rows. */
  private void requireRows(Recordings past, HistoryCopy.Plan plan) {
    List<String> reasons =
        past.leftBehind().stream()
            .filter(left -> !plan.tables().contains(left.table()))
            .map(Recordings.LeftBehind::reason)
            .collect(Collectors.toCollection(ArrayList::new));
    past.unordered().stream()
        .filter(group -> !Collections.disjoint(group, plan.tables()))
        .flatMap(Set::stream)
        .filter(table -> !plan.tables().contains(table))
        .distinct()
        .sorted()
        .map(
            "The branch wrote rows of %s beside a history that no merge was checked with, so perhaps as part of a migration."
                ::formatted)
        .forEach(reasons::add);
    if (!withoutRows && !reasons.isEmpty() && !plan.statements().isEmpty()) {
      throw new ApiException(
          Problem.Kind.REFUSED,
          String.join(
              "\n",
              "a migration's rows stayed behind on " + branch + ", so nothing was recorded",
              String.join("\n", reasons),
              "Make those changes on production, and then run: anabranch record-migrations "
                  + branch
                  + " --without-rows"));
    }
  }

  /** Nothing tells which rows of a history go with which merge, so a person has to choose. */
  private void requireSure(Recordings past, HistoryCopy.Plan plan) {
    Recordings.Reverted reverted = past.reverted();
    if (reverted != null && !plan.statements().isEmpty()) {
      throw unsure(
          "merge %d of %s was reverted, so the history of %s may list migrations that production lacks"
              .formatted(reverted.id(), reverted.branch(), branch),
          plan);
    }
    if (!Collections.disjoint(past.marks(), plan.marks())) {
      throw unsure(
          "the history of %s was recorded before, and production has undone some of that since, unless that command died at its commit"
              .formatted(branch),
          plan);
    }
    // A branch that ran a migration and undid it hides that row when it comes from another branch.
    if (!Collections.disjoint(past.othersRows(), plan.ownRows())
        || !Collections.disjoint(past.unsharedRows(), plan.superseded())) {
      throw unsure(
          "the history of %s undoes what another branch has recorded since it was created"
              .formatted(branch),
          plan);
    }
    for (long version : past.rolledBack()) {
      if (plan.skipped().contains(version)) {
        throw unsure(
            "production has rolled back version %d since %s was created, and a higher one would make it count as run"
                .formatted(version, branch),
            plan);
      }
    }
  }

  private static ApiException unsure(String reason, HistoryCopy.Plan plan) {
    return new ApiException(
        Problem.Kind.REFUSED,
        "%s. Run on production those of these statements that still hold:\n%s;"
            .formatted(reason, String.join(";\n", plan.statements())));
  }

  private BranchList.Entry listing(ApiClient client) {
    return client.branches().branches().stream()
        .filter(listed -> listed.name().equals(branch))
        .findFirst()
        .orElseThrow(
            () -> new ApiException(Problem.Kind.NOT_FOUND, "branch " + branch + " was dropped"));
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
            .map(statement -> PlainSql.of(statement) + ";\n")
            .collect(Collectors.joining())
        + Words.plain("-- " + outcome + ": " + String.join(", ", recorded.tables()) + ".");
  }
}
