package io.anabranch.catalog.service;

import com.google.common.collect.Sets;
import io.anabranch.api.MergeStatus.State;
import io.anabranch.api.Recordings;
import io.anabranch.catalog.state.Branch;
import io.anabranch.catalog.state.CatalogState;
import io.anabranch.catalog.state.LeftRows;
import io.anabranch.catalog.state.Merge;
import io.anabranch.catalog.state.MigrationHistory;
import io.anabranch.catalog.state.Redaction;
import io.anabranch.catalog.state.Review;
import io.anabranch.model.schema.Table;
import io.anabranch.model.schema.TableId;
import io.anabranch.model.schema.TablePurpose;
import io.anabranch.protocol.OwnWriteRequests.OwnHistory;
import io.anabranch.protocol.OwnWriteRequests.Summary;
import io.anabranch.protocol.OwnWriteRequests.TableWrites;
import io.anabranch.protocol.OwnWriteRequests.Timing;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * Finds the written rows that a merge leaves behind. All from before a request count, since nothing
 * tells a migration's from a test's. Later ones count once a history lists another migration.
 */
final class RowGuard {

  /** One table is enough to refuse a merge, and each merge keeps what was found. */
  private static final int MOST_TABLES = 200;

  private static final int NAMED_USINGS = 5;

  private final CatalogState state;
  private final List<Merge> merges;

  private final Collection<TableWrites> tables;
  private final Map<String, Long> ownRows;
  private final Map<String, OwnHistory> histories;

  RowGuard(CatalogState state, Branch branch, List<Summary> shards) {
    this.state = state;
    histories = Summary.histories(shards);
    ownRows = Summary.rowsByTable(shards);
    merges = MigrationHistory.mergesOf(state, branch.id());
    tables =
        shards.stream()
            .flatMap(shard -> shard.writes().stream())
            .collect(
                Collectors.toMap(TableWrites::name, table -> table, TableWrites::and, TreeMap::new))
            .values();
  }

  /** Returns the rows that count against a merge. A review with no verdict is of a new request. */
  List<LeftRows> leftByMerging(Review review) {
    Set<Long> merged = mergedMarks();
    Set<String> named = review.historyTables();
    // The shards do not know which rows came before a write to a history of another name.
    boolean allCount =
        !review.hasVerdict() || named.stream().anyMatch(table -> grewSince(review, table));
    Set<TableId> atRequest = review.leftTables();
    boolean unordered =
        tables.stream()
            .anyMatch(table ->
                named.contains(table.name())
                    && (table.timing() != Timing.NEVER || !table.marks().isEmpty()));
    List<LeftRows> left = new ArrayList<>();
    for (TableWrites table : tables) {
      Optional<String> cause = beforeHistory(table, merged);
      if (allCount || atRequest.contains(table.table())) {
        cause = cause.or(() -> beforeRequest(table, unordered));
      }
      if (!named.contains(table.name()) && left.size() < MOST_TABLES) {
        cause.ifPresent(found -> left.add(describe(table, found)));
      }
    }
    return left;
  }

  /**
   * Returns the rows that production lacks of the migrations that the branch has yet to record:
   * those that a merge left behind, and those of migrations that no merge has seen.
   */
  List<Recordings.LeftBehind> leftByRecording() {
    List<LeftRows> left = new ArrayList<>();
    unrecorded().forEach(review -> left.addAll(review.left()));
    Set<Long> merged = mergedMarks();
    for (TableWrites table : tables) {
      beforeHistory(table, merged).ifPresent(cause -> left.add(describe(table, cause)));
    }
    return left.stream()
        .map(rows -> new Recordings.LeftBehind(rows.name(), rows.reason()))
        .distinct()
        .limit(MOST_TABLES)
        .toList();
  }

  /**
   * Returns the groups of tables that were written side by side, and of which no request has judged
   * any as a history. If one proves to be a history, it may list the rows of the others.
   */
  List<Set<String>> unordered() {
    Set<String> ofTools =
        state.production().current().tables().stream()
            .filter(table -> TablePurpose.of(table) != TablePurpose.DATA)
            .map(Table::name)
            .collect(Collectors.toSet());
    List<Set<String>> groups = new ArrayList<>();
    for (Review review : unrecorded()) {
      Review.Rows rows = Objects.requireNonNullElse(review.rows(), Review.Rows.NONE);
      Set<String> written = new TreeSet<>(rows.tablesWithLostHistory());
      rows.own().forEach(own -> written.add(own.table()));
      written.removeAll(ofTools);
      written.removeAll(review.historyTables());
      groups.add(written);
    }
    groups.add(
        tables.stream()
            .filter(table -> table.timing() != Timing.NEVER || table.reset())
            .map(TableWrites::name)
            .filter(name -> !wasMergedAsHistory(name))
            .collect(Collectors.toCollection(TreeSet::new)));
    return groups.stream().filter(group -> group.size() > 1).distinct().toList();
  }

  private List<Review> unrecorded() {
    return merges.stream()
        .filter(merge -> merge.state() == State.MERGED && merge.migrations().recordedAt() == null)
        .map(Merge::review)
        .toList();
  }

  private boolean wasMergedAsHistory(String table) {
    return merges.stream()
        .filter(merge -> merge.state() == State.MERGED)
        .map(Merge::review)
        .anyMatch(review -> review.historyTables().contains(table) && !grewSince(review, table));
  }

  private boolean grewSince(Review review, String table) {
    return ownRows.getOrDefault(table, 0L) > review.ownRows(table)
        || review
            .history(table)
            .filter(then ->
                !then.listed().containsAll(histories.getOrDefault(table, OwnHistory.NONE).listed()))
            .isPresent();
  }

  /** Returns the marks of the history whose rows an earlier merge has left behind already. */
  private Set<Long> mergedMarks() {
    return merges.stream()
        .filter(merge -> merge.state() == State.MERGED)
        .flatMap(merge -> merge.review().left().stream())
        .flatMap(rows -> rows.marks().stream())
        .collect(Collectors.toSet());
  }

  private static Optional<String> beforeHistory(TableWrites table, Set<Long> merged) {
    Set<Long> marks = Sets.difference(table.marks(), merged);
    if (marks.isEmpty()) {
      return Optional.empty();
    }
    return Optional.of(
        marks.equals(Set.of(TableWrites.UNORDERED))
            ? "beside a migration tool's history, under a release that did not note which came first"
            : "before a migration was listed as run, or in that transaction");
  }

  private static Optional<String> beforeRequest(TableWrites table, boolean unordered) {
    if (table.timing() != Timing.NEVER || !table.filled().isEmpty()) {
      return Optional.of("before its merge was requested");
    }
    return unordered && table.reset()
        ? Optional.of("that a reset discarded, though its history may list them as migrated")
        : Optional.empty();
  }

  private static LeftRows describe(TableWrites table, String cause) {
    var reason =
        new StringBuilder(
            "The branch wrote rows of %s %s. Production will not get them."
                .formatted(table.name(), cause));
    if (!table.filled().isEmpty()) {
      reason.append(
          table.filled().stream()
              .sorted()
              .map(column -> table.name() + "." + column)
              .collect(Collectors.joining(", ", " It filled ", ".")));
      reason.append(
          table.usings().isEmpty()
              ? " No USING is known to give the same fill."
              : table.usings().stream()
                  .limit(NAMED_USINGS)
                  .collect(Collectors.joining("; ", Redaction.FILL, ";")));
    }
    return new LeftRows(table.table(), table.name(), reason.toString(), table.marks());
  }
}
