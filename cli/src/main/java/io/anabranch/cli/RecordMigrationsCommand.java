package io.anabranch.cli;

import io.anabranch.api.ApiClient;
import io.anabranch.api.ApiException;
import io.anabranch.api.Diff;
import io.anabranch.api.MergeStatus;
import io.anabranch.api.Problem;
import io.anabranch.api.Recordings;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Checks that production lists the migrations that a merged branch ran. */
@Command(
    name = "record-migrations",
    description = {
      "Print the history of migrations that a branch's merge recorded in production. It writes nothing.",
      "Exits 3 if the branch has edits or history that no merge carried, or its merge was reverted."
    })
final class RecordMigrationsCommand extends Subcommand implements Runnable {
  record Recorded(String branch, List<String> tables, List<String> statements, boolean applied) {}

  @Parameters(paramLabel = "NAME")
  String branch = "";

  @Option(
      names = "--table",
      paramLabel = "TABLE",
      description = "A history table to look at besides those of the usual tools. May be repeated.")
  List<String> tables = new ArrayList<>();

  /** Pipelines for 0.5.0 pass them, and they make no difference any more. */
  @Option(
      names = {"--dry-run", "--without-rows"},
      hidden = true)
  boolean[] ignored = {};

  @Override
  public void run() {
    ApiClient client = tool.client();
    Recordings history = client.recordings(branch);
    if (!history.unrecorded().isEmpty()) {
      throw refused(
          "no merge has carried this history of %1$s:\n%2$s;\nRun: anabranch merge request %1$s"
              .formatted(branch, String.join(";\n", history.unrecorded())));
    }
    for (String table : history.discarded()) {
      if (tables.contains(table) || history.tables().contains(table)) {
        throw refused(
            "a reset of %s discarded its history in %s; mark its migrations as run in production, with your tool or by hand"
                .formatted(branch, table));
      }
    }
    Diff diff = client.diff(branch);
    if (Stream.concat(
            diff.changes().stream().map(Diff.Change::object),
            diff.conflicts().stream().map(Diff.Conflict::object))
        .anyMatch(object -> !Diff.isOfRows(object))) {
      throw refused(
          "branch %1$s has unmerged edits; run: anabranch merge request %1$s".formatted(branch));
    }
    for (MergeStatus.OwnRows own : diff.ownRows()) {
      if (tables.contains(own.table()) && !history.tables().contains(own.table())) {
        throw refused(
            "no merge has carried the rows of %2$s; run: anabranch merge request %1$s --history-table %2$s"
                .formatted(branch, own.table()));
      }
    }
    if (client.branches().branches().stream()
        .anyMatch(listed ->
            listed.name().equals(branch) && listed.merge() == MergeStatus.State.REVERTED)) {
      throw refused("the merge of " + branch + " was reverted, so production lacks its migrations");
    }
    tool.print(
        new Recorded(branch, history.tables(), history.recorded(), true),
        RecordMigrationsCommand::words);
  }

  private static ApiException refused(String message) {
    return new ApiException(Problem.Kind.REFUSED, message);
  }

  private static String words(Recorded recorded) {
    if (recorded.tables().isEmpty()) {
      return "-- There is no table of a known migration tool. Name yours with --table.";
    }
    return recorded.statements().stream()
            .map(statement -> PlainSql.of(statement) + ";\n")
            .collect(Collectors.joining())
        + Words.plain(
            "-- "
                + (recorded.statements().isEmpty()
                    ? "Already up to date"
                    : "Recorded in production by the merge")
                + ": "
                + String.join(", ", recorded.tables())
                + ".");
  }
}
