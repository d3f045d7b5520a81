package io.anabranch.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.anabranch.api.ApiClient;
import io.anabranch.api.ApiException;
import io.anabranch.api.Diff;
import io.anabranch.api.Json;
import io.anabranch.api.MergeHistory;
import io.anabranch.api.MergeStatus;
import io.anabranch.api.Messages;
import io.anabranch.api.Operation;
import io.anabranch.api.Problem;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The steps of a merge. */
@Command(
    name = "merge",
    addMethodSubcommands = false,
    description = "Merge a branch's schema into production.")
final class MergeCommand extends Subcommand {
  @Command(
      name = "request",
      description = "Open a merge of the branch's present schema, and show what it will cost.")
  int request(
      @Parameters(paramLabel = "NAME") String branch,
      @Option(
              names = "--without-rows",
              description = "Even if the branch wrote rows, which stay behind.")
          boolean withoutRows,
      @Option(
              names = "--repeat",
              description = "Even if an earlier merge rewrote a column in the same way.")
          boolean repeat,
      @Option(
              names = "--allow-breaking",
              description = "Swap even if that breaks statements which production still runs.")
          boolean allowBreaking,
      @Option(
              names = "--overlap",
              description = "Keep old names and fills working, until 'merge finish'.")
          boolean overlap,
      @Option(
              names = "--history-table",
              paramLabel = "TABLE",
              description =
                  "A migration tool's own table, if its name is unusual. May be repeated.")
          @Nullable List<String> historyTables) {
    MergeStatus merge =
        tool.client()
            .requestMerge(
                branch,
                new Messages.RequestMerge(
                    withoutRows, repeat, historyTables, allowBreaking, overlap));
    tool.print(merge, Reports::mergeRequest);
    return exitCode(merge);
  }

  @Command(name = "approve", description = "Approve exactly the diff that was requested.")
  int approve(
      @Parameters(paramLabel = "NAME") String branch,
      @Option(
              names = "--revision",
              paramLabel = "N",
              description =
                  "Approve the diff that showed this revision, and nothing that came after it.")
          @Nullable Long revision) {
    return report(tool.client().approveMerge(branch, revision));
  }

  @Command(
      name = "apply",
      description =
          "Build, verify and swap. Exits 3 if it is refused, blocked by misfit rows or live statements, or cancelled.")
  int apply(
      @Parameters(paramLabel = "NAME") String branch,
      @Option(names = "--no-wait", description = "Return at once.") boolean noWait,
      @Option(
              names = "--postpone-swap",
              description = "Stop when ready, and leave the rest to 'merge swap'.")
          boolean postponeSwap,
      @Option(
              names = "--keep",
              paramLabel = "DURATION",
              description =
                  "For how long after the swap it can be reverted, such as 2h or 0s. Default: 30m.")
          @Nullable Duration keep) {
    ApiClient client = tool.client();
    MergeStatus started = client.applyMerge(branch, postponeSwap, keep);
    return noWait ? report(started) : follow(client, branch, started);
  }

  @Command(name = "swap", description = "Swap a merge that was postponed.")
  int swap(@Parameters(paramLabel = "NAME") String branch) {
    ApiClient client = tool.client();
    return follow(client, branch, client.swapMerge(branch));
  }

  @Command(name = "pause", description = "Stop a merge's copying, and keep what it has built.")
  int pause(@Parameters(paramLabel = "NAME") String branch) {
    return report(tool.client().pauseMerge(branch));
  }

  @Command(
      name = "resume",
      description = "Let a paused merge carry on. Returns at once: 'merge wait' follows it.")
  int resume(@Parameters(paramLabel = "NAME") String branch) {
    return report(tool.client().resumeMerge(branch));
  }

  @Command(
      name = "cancel",
      description = "Cancel a merge and remove what it built. Exits 3 if it is too late.")
  int cancel(@Parameters(paramLabel = "NAME") String branch) {
    ApiClient client = tool.client();
    long id = client.cancelMerge(branch).id();
    MergeStatus merge = settle(client, branch);
    if (merge.id() != id) {
      return reportEarlier(client, id, Set.of(MergeStatus.State.CANCELLED));
    }
    tool.print(merge, Reports::merge);
    return merge.state() == MergeStatus.State.CANCELLED ? ExitCode.DONE : ExitCode.REFUSED;
  }

  @Command(
      name = "revert",
      description =
          "Undo a merge, and keep the writes made since. Exits 3 if rows block it, or it is too late.")
  void revert(
      @Parameters(paramLabel = "NAME") String branch,
      @Option(
              names = "--fill",
              paramLabel = "'COLUMN = EXPRESSION'",
              description =
                  "The value of a dropped or rewritten column, in rows that have no old one. May be repeated.")
          @Nullable List<String> fills,
      @Option(
              names = "--discard-new-data",
              description =
                  "Even if clients have written to a column or table that the merge added.")
          boolean discardNewData,
      @Option(
              names = "--id",
              paramLabel = "N",
              description = "This merge from 'merge history', and not the branch's last.")
          @Nullable Long id) {
    ApiClient client = tool.client();
    conclude(
        client,
        client.revertMerge(branch, new Messages.Revert(fills, discardNewData, id)),
        "The merge of " + branch + " is reverted.");
  }

  @Command(
      name = "finish",
      description =
          "Give up the chance to revert a merge, free its disk, and end its overlap. Exits 3 while statements rely on that.")
  void finish(
      @Parameters(paramLabel = "NAME") String branch,
      @Option(
              names = "--allow-breaking",
              description = "Even if statements still rely on its overlap.")
          boolean allowBreaking,
      @Option(
              names = "--id",
              paramLabel = "N",
              description = "This merge from 'merge history', and not the branch's last.")
          @Nullable Long id) {
    ApiClient client = tool.client();
    conclude(
        client,
        client.finishMerge(branch, new Messages.Finish(id, allowBreaking)),
        "Nothing is kept for a revert of that merge of " + branch + " any more.");
  }

  /** Follows a revert or a finish. A merge outlives its branch, and is then only in the history. */
  private void conclude(ApiClient client, Operation operation, String outcome) {
    follow(client, operation);
    String branch = operation.branch();
    List<MergeHistory.Entry> merges =
        client.merges().merges().stream().filter(merge -> merge.branch().equals(branch)).toList();
    MergeHistory.Entry entry =
        merges.stream()
            .filter(merge -> Objects.equals(operation.mergeId(), merge.id()))
            .findFirst()
            .orElseThrow();
    String history = Reports.historyAfterRevert(entry);
    if (tool.json() && !history.isEmpty()) {
      System.err.println(history.strip());
    }
    String words =
        StatementReports.of(operation.statements(), operation.statementsCovered())
            + outcome
            + history
            + merges.stream()
                .filter(merge -> merge.revertibleUntil() != null)
                .map(merge ->
                    "\nIts merge %d can still be reverted or finished, with --id %d."
                        .formatted(merge.id(), merge.id()))
                .collect(Collectors.joining());
    try {
      MergeStatus merge = client.mergeStatus(branch);
      if (merge.id() == entry.id()) {
        tool.print(withStatements(merge, operation), _ -> words);
        return;
      }
    } catch (ApiException e) {
      if (e.problem().kind() != Problem.Kind.NOT_FOUND) {
        throw e;
      }
    }
    tool.print(withStatements(entry, operation), _ -> words);
  }

  /** What a revert did to production's statements is known only as it starts. */
  private static JsonNode withStatements(Object merge, Operation operation) {
    ObjectNode result = (ObjectNode) Json.tree(merge);
    return result.setAll(
        ((ObjectNode) Json.tree(operation)).retain("statements", "statements_covered"));
  }

  @Command(
      name = "wait",
      description = "Wait until a merge has no more to do. Exits as 'merge apply' does.")
  int await(@Parameters(paramLabel = "NAME") String branch) {
    MergeStatus merge = settle(tool.client(), branch);
    int code = report(merge);
    boolean applied =
        merge.state() != MergeStatus.State.REQUESTED && merge.state() != MergeStatus.State.APPROVED;
    return applied ? code : ExitCode.REFUSED;
  }

  @Command(name = "status", description = "Show the branch's latest merge.")
  void status(@Parameters(paramLabel = "NAME") String branch) {
    tool.print(tool.client().mergeStatus(branch), Reports::merge);
  }

  @Command(name = "history", description = "List who merged what, newest first.")
  void history() {
    tool.print(
        tool.client().merges(),
        history ->
            Words.table(
                "ID,BRANCH,STATE,REQUESTED BY,APPROVED BY,APPLIED BY,ENDED,REVERTIBLE UNTIL,OVERLAP,CHANGES",
                history.merges(),
                merge ->
                    Arrays.asList(
                        merge.id(),
                        merge.branch(),
                        merge.state(),
                        merge.requestedBy(),
                        merge.approvedBy(),
                        merge.appliedBy(),
                        merge.endedAt(),
                        merge.revertibleUntil(),
                        merge.overlapping() ? "yes" : null,
                        merge.changes().stream().map(Diff.Change::object).distinct().toList())));
  }

  private int follow(ApiClient client, String branch, MergeStatus own) {
    MergeStatus latest = settle(client, branch);
    return latest.id() == own.id()
        ? report(latest)
        : reportEarlier(
            client, own.id(), Set.of(MergeStatus.State.MERGED, MergeStatus.State.REVERTED));
  }

  /** Says how a merge ended whose branch has had a newer request since the last look. */
  private int reportEarlier(ApiClient client, long id, Set<MergeStatus.State> wanted) {
    MergeHistory.Entry ended =
        client.merges().merges().stream()
            .filter(merge -> merge.id() == id)
            .findFirst()
            .orElseThrow();
    tool.print(
        ended,
        merge ->
            "Merge %d of %s was %s, and the branch has a newer request."
                .formatted(id, merge.branch(), Words.name(merge.state())));
    return wanted.contains(ended.state()) ? ExitCode.DONE : ExitCode.REFUSED;
  }

  static MergeStatus settle(ApiClient client, String branch) {
    try (var progress = new ProgressBar()) {
      return client.awaitMerge(branch, step -> show(step, progress));
    }
  }

  private static void show(MergeStatus step, ProgressBar progress) {
    String activity =
        Words.name(step.state())
            + (step.waitingFor().isEmpty() ? "" : " behind " + String.join(", ", step.waitingFor()))
            + (step.stalled() == null ? "" : " (" + Words.plain(step.stalled()) + ")");
    MergeStatus.SlowestShard slowest = step.slowestShard();
    if (slowest == null) {
      progress.update(activity, 0, 0, Operation.Unit.ROWS);
    } else {
      progress.show(activity, slowest.done(), Reports.outlook(slowest, step.secondsLeft()));
    }
  }

  private int report(MergeStatus merge) {
    tool.print(merge, Reports::merge);

    return exitCode(merge);
  }

  private static int exitCode(MergeStatus merge) {
    return switch (merge.state()) {
      case BLOCKED, REFUSED, CANCELLED ->
          merge.problem() == null ? ExitCode.REFUSED : ExitCode.of(merge.problem());
      case REQUESTED,
          APPROVED,
          QUEUED,
          BUILDING,
          VERIFYING,
          READY,
          PAUSED,
          SWAPPING,
          MERGED,
          REVERTED ->
          ExitCode.DONE;
    };
  }
}
