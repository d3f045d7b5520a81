package io.anabranch.catalog.service;

import com.google.common.collect.Sets;
import io.anabranch.api.MergeStatus.State;
import io.anabranch.catalog.state.Branch;
import io.anabranch.catalog.state.CatalogState;
import io.anabranch.catalog.state.LeftRows;
import io.anabranch.catalog.state.Merge;
import io.anabranch.catalog.state.Redaction;
import io.anabranch.catalog.state.Review;
import io.anabranch.model.schema.TableId;
import io.anabranch.protocol.OwnWriteRequests.Summary;
import io.anabranch.protocol.OwnWriteRequests.TableWrites;
import io.anabranch.protocol.OwnWriteRequests.Timing;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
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

  RowGuard(CatalogState state, Branch branch, List<Summary> shards) {
    this.state = state;

    merges = state.mergesOf(branch.id());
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
    Set<String> named = Sets.union(review.historyTables(), state.namedHistories());
    boolean allCount = !review.hasVerdict();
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
