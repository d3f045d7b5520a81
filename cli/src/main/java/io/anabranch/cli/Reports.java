package io.anabranch.cli;

import io.anabranch.api.BranchState;
import io.anabranch.api.BranchStatus;
import io.anabranch.api.ClusterStatus;
import io.anabranch.api.Diff;
import io.anabranch.api.Json;
import io.anabranch.api.MergeHistory;
import io.anabranch.api.MergeStatus;
import io.anabranch.api.Misfits;
import io.anabranch.api.Problem;
import io.anabranch.api.Verification;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The API's answers in words. */
final class Reports {
  private Reports() {}

  static String problem(Problem problem) {
    return Words.plainLines(problem.message())
        + conflicts(problem.conflicts())
        + (problem.misfits().isEmpty() ? "" : "\n" + misfits(problem.misfits()));
  }

  static String nodes(ClusterStatus status) {
    return Words.table(
        "NODE,CLUSTER,ROLE,PID,SHARDS (* leads),STATE",
        status.nodes(),
        node ->
            List.of(
                node.id(),
                node.cluster(),
                node.role(),
                node.pid() == 0 ? "" : node.pid(),
                node.shards().stream()
                    .map(replica -> replica.shard() + (replica.leader() ? "*" : ""))
                    .toList(),
                node.describe()));
  }

  /** Says where a command has left a branch. */
  static String state(BranchStatus status) {
    if (status.state() == BranchState.NEEDS_REBASE) {
      return "%s cannot follow a merge that rewrote values%s.\nNext: anabranch branch %s %s"
          .formatted(
              status.name(),
              status.locked() ? ", and is locked" : "",
              status.locked() ? "unlock" : "rebase",
              status.name());
    }
    return status.name()
        + " is "
        + Words.name(status.state())
        + (status.at() == null ? "" : " at " + status.at())
        + (status.locked() ? ", and locked." : ".")
        + (status.missing() == null ? "" : "\n" + missing(status.missing()))
        + (status.copy() == null ? "" : "\n" + toCome(status.copy()));
  }

  /** Says what a reset discarded: the own rows of the tables, or all of them if that is null. */
  static String reset(BranchStatus status, @Nullable List<String> tables) {
    String discarded =
        tables == null
            ? "Discarded all rows written on %s.".formatted(status.name())
            : "Discarded the rows written to %s on %s. It has %s of its own left."
                .formatted(
                    Words.plain(String.join(", ", tables)),
                    status.name(),
                    Words.counted(status.ownRows(), "row"));
    return discarded + "\n" + state(status);
  }

  private static String missing(List<BranchStatus.Missing> tables) {
    return tables.stream()
        .map(each ->
            "It cannot show table %s: %s.".formatted(Words.plain(each.table()), each.reason()))
        .collect(Collectors.joining("\n"));
  }

  private static String toCome(BranchStatus.Copy copy) {
    return "Still to come: %s (%s of %s copied%s).\nA statement on such a table waits, and has it copied next."
        .formatted(
            Words.plain(copy.describeTables()),
            Words.bytes(copy.bytesCopied()),
            Words.bytes(copy.bytesTotal()),
            copy.secondsLeft() == null
                ? ""
                : ", "
                    + Words.seconds(copy.secondsLeft().doubleValue())
                    + " left on the slowest shard");
  }

  static String branch(BranchStatus status) {
    BranchStatus.Rebased rebased = status.rebased();
    return "%s is %s, with %s and %s of its own.\n"
            .formatted(
                status.name(),
                Words.name(status.state()),
                Words.counted(status.misfitRows(), "misfit row"),
                Words.counted(status.ownRows(), "row"))
        + (status.counting()
            ? "That count of misfits is from an earlier search. For the present one: anabranch branch misfits %s\n"
                .formatted(status.name())
            : "")
        + (status.at() == null ? "" : "It shows production as of " + status.at() + ".\n")
        + (status.missing() == null ? "" : missing(status.missing()) + "\n")
        + (status.locked() ? "It is locked.\n" : "")
        + (status.copy() == null ? "" : toCome(status.copy()) + "\n")
        + (status.building() ? "It is building tables or indexes.\n" : "")
        + (rebased == null
            ? ""
            : "It was rebased at %s, when production rewrote %s.\n"
                .formatted(rebased.at(), Words.plain(String.join(", ", rebased.tables()))))
        + (status.problem() == null ? "" : "Problem: " + Words.plain(status.problem()) + "\n")
        + Words.table(
            "SHARD,START,APPLIED,PRODUCTION,LAG MS",
            status.shards(),
            shard ->
                List.of(
                    shard.shard(),
                    shard.startPosition(),
                    shard.appliedPosition(),
                    shard.productionPosition(),
                    shard.lagMs()));
  }

  static String misfits(Misfits listing) {
    if (listing.misfits().isEmpty()) {
      return "No misfits.";
    }
    return misfits(listing.misfits()) + more(listing.total(), listing.misfits().size());
  }

  static String verification(Verification result) {
    String method =
        result.direct()
            ? ""
            : "Production's rows cannot be taken back to the branch's position, so the mirror was compared with production, and the branch with the mirror.\n";
    String missing = result.missing() == null ? "" : missing(result.missing()) + "\n";
    if (result.equal()) {
      return method
          + missing
          + (missing.isEmpty() ? "Equal: " : "The other tables are equal: ")
          + Words.counted(result.rowsChecked(), "row")
          + " checked.";
    }
    return method
        + missing
        + Words.count(result.differenceCount())
        + (result.differenceCount() == 1 ? " row differs.\n" : " rows differ.\n")
        + Words.table(
            "TABLE,SHARD,KEY,ROW IS",
            result.differences(),
            row -> List.of(row.table(), row.shard(), Json.write(row.key()), row.kind()))
        + more(result.differenceCount(), result.differences().size());
  }

  static String diff(Diff diff) {
    return (diff.changes().isEmpty() && diff.conflicts().isEmpty() ? "-- No changes.\n" : "")
        + StatementReports.of(diff.statements(), diff.statementsCovered())
        + changes(diff.changes(), diff.warnings())
        + diff.ownRows().stream()
            .map(own ->
                "-- Rows written to %s on the branch stay behind: %s\n"
                    .formatted(Words.plain(own.table()), Words.count(own.rows())))
            .collect(Collectors.joining())
        + (diff.changes().isEmpty() ? "" : "-- Revision " + diff.revision() + "\n")
        + conflicts(diff.conflicts());
  }

  static String mergeRequest(MergeStatus merge) {
    var estimate = merge.estimate();
    String copies =
        estimate.rebuiltTables().isEmpty()
            ? ""
            : Words.table(
                "COPIES,ROWS,DISK",
                estimate.rebuiltTables(),
                table ->
                    List.of(
                        table.table(), Words.count(table.rows()), Words.bytes(table.diskBytes())));
    String scans =
        estimate.scannedTables() == null
            ? ""
            : "Scans, to check a constraint or build an index: "
                + Words.plain(String.join(", ", estimate.scannedTables()))
                + "\n";
    String cost = (copies + scans).isEmpty() ? "No table is copied or scanned.\n" : copies + scans;
    return statements(merge)
        + changes(merge.changes(), merge.warnings())
        + "\n"
        + cost
        + "Expected time: "
        + Words.expectedTime(estimate.expectedSeconds())
        + "\n"
        + rows(merge)
        + standing(merge)
        + headStart(merge);
  }

  /** What the merge leaves behind, and what would block it. */
  private static String rows(MergeStatus merge) {
    return (merge.ownRows().isEmpty()
            ? ""
            : "Rows written on the branch stay behind:\n"
                + Words.table(
                    "TABLE,ROWS",
                    merge.ownRows(),
                    own -> List.of(own.table(), Words.count(own.rows()))))
        + (merge.misfits().isEmpty()
            ? ""
            : "Misfits in production:\n"
                + misfits(new Misfits(merge.misfits(), merge.misfitRows())).stripTrailing()
                + "\n");
  }

  static String merge(MergeStatus merge) {
    boolean underReview =
        merge.state() == MergeStatus.State.REQUESTED || merge.state() == MergeStatus.State.APPROVED;
    return statements(merge)
        + (underReview
            ? changes(merge.changes(), merge.warnings()) + rows(merge) + standing(merge)
            : changes(
                    List.of(),
                    merge.warnings().stream()
                        .filter(text ->
                            text.startsWith(MergeStatus.NOT_ADOPTED)
                                || text.startsWith(MergeStatus.UNCHECKED))
                        .toList())
                + standing(merge));
  }

  private static String statements(MergeStatus merge) {
    return StatementReports.of(merge.statements(), merge.statementsCovered());
  }

  private static String headStart(MergeStatus merge) {
    return merge.buildingAhead() ? "\nProduction builds it during the review." : "";
  }

  /** A revert takes back the history that its merge carried, but not what 0.5.0 recorded. */
  static String historyAfterRevert(MergeHistory.Entry merge) {
    if (merge.state() != MergeStatus.State.REVERTED || !merge.recorded()) {
      return "";
    }
    String tables =
        merge.migrationTables().isEmpty()
            ? ""
            : " (" + Words.plain(String.join(", ", merge.migrationTables())) + ")";
    return "\nProduction's history"
        + tables
        + " still lists this merge's migrations as run. Delete them there. To try them again, use a new branch.";
  }

  static String outlook(MergeStatus.SlowestShard slowest, @Nullable Double secondsLeft) {
    return (secondsLeft == null ? "" : Words.seconds(secondsLeft) + " left, ")
        + "shard %d waits for %s".formatted(slowest.shard(), Words.plain(slowest.waitsFor()));
  }

  private static String standing(MergeStatus merge) {
    var text =
        new StringBuilder(
            "The merge of %s is %s."
                .formatted(
                    merge.branch(),
                    merge.state() == MergeStatus.State.MERGED
                        ? "done"
                        : Words.name(merge.state())));
    if (merge.rowsCopied() > 0) {
      text.append(
          " Rows copied: %s of %s."
              .formatted(Words.count(merge.rowsCopied()), Words.count(merge.rowsTotal())));
    }
    MergeStatus.SlowestShard slowest = merge.slowestShard();
    if (slowest != null) {
      text.append(
          " The slowest shard has done %d%%; %s."
              .formatted((int) (slowest.done() * 100), outlook(slowest, merge.secondsLeft())));
    }
    if (merge.swapAttempts() > 0) {
      text.append(
          String.format(
              Locale.ROOT,
              " Swap attempts: %d; longest block of a write: %.1f ms.",
              merge.swapAttempts(),
              merge.longestBlockMs()));
    }
    if (merge.revertibleUntil() != null) {
      text.append(" It can be reverted until ").append(merge.revertibleUntil()).append('.');
    }
    if (merge.overlapping()) {
      text.append(" Old code works until: anabranch merge finish ")
          .append(merge.branch())
          .append('.');
    }
    if (!merge.waitingFor().isEmpty()) {
      text.append(" It waits for: ").append(String.join(", ", merge.waitingFor())).append('.');
    }
    if (merge.stalled() != null) {
      text.append(
              merge.state() == MergeStatus.State.MERGED
                  ? " The branch takes production's schema once its cluster is ready: "
                  : " It is held up: ")
          .append(Words.plain(merge.stalled()));
    }
    if (merge.problem() != null) {
      text.append('\n').append(problem(merge.problem()).stripTrailing());
    }
    String next =
        switch (merge.state()) {
          case REQUESTED -> "approve";
          case APPROVED -> "apply";
          case PAUSED -> "resume";
          case READY -> merge.settled() ? "swap" : "";
          case QUEUED,
              BUILDING,
              VERIFYING,
              BLOCKED,
              SWAPPING,
              MERGED,
              REVERTED,
              CANCELLED,
              REFUSED ->
              "";
        };
    String options =
        merge.state() == MergeStatus.State.REQUESTED ? " --revision " + merge.revision() : "";
    return text
        + (next.isEmpty()
            ? ""
            : "\nNext: anabranch merge " + next + " " + merge.branch() + options);
  }

  private static String changes(List<Diff.Change> changes, List<String> warnings) {
    return Stream.concat(
            changes.stream().map(change -> PlainSql.of(change.sql()).replaceAll(";$", "") + ";\n"),
            warnings.stream().map(warning -> "-- Warning: " + Words.plain(warning) + "\n"))
        .collect(Collectors.joining());
  }

  private static String conflicts(List<Diff.Conflict> conflicts) {
    return conflicts.stream()
        .map(conflict ->
            "\nConflict in "
                + Words.plain(conflict.object())
                + ": "
                + Words.plain(conflict.reason())
                + "\n"
                + Words.table(
                        "BASE,PRODUCTION,BRANCH",
                        List.of(conflict),
                        sides -> List.of(sides.base(), sides.production(), sides.branch()))
                    .indent(2)
                + Words.plain(conflict.advice()).indent(2))
        .collect(Collectors.joining());
  }

  private static String misfits(List<Misfits.Misfit> misfits) {
    return Words.table(
        "TABLE,SHARD,KEY,REASON",
        misfits,
        row -> List.of(row.table(), row.shard(), Json.write(row.key()), row.reason()));
  }

  private static String more(long total, int shown) {
    return total > shown ? "... and " + Words.count(total - shown) + " more" : "";
  }
}
