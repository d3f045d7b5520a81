package io.anabranch.branching.feed;

import io.anabranch.base.Bytes;
import io.anabranch.branching.log.LogEntry;
import io.anabranch.branching.log.LogEvent;
import io.anabranch.branching.placement.Tables;
import io.anabranch.model.row.RowChange;
import io.anabranch.model.schema.TableId;
import io.anabranch.store.Forest;
import io.anabranch.store.TreeDef;
import io.anabranch.store.TreeId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Says how much of production's log one command may apply. A row costs the mirror a write for every
 * index, copy and freeze that branches keep of its table, which may be a hundred times what it cost
 * production.
 */
final class CommitSizer {
  private static final long MOST_WRITES = 16_000;
  private static final long MOST_BYTES = 16 << 20;

  /** What one changed row takes: writes of any kind, and those among them that hold the row. */
  private record Cost(int writes, int copies) {
    static final Cost ROW = new Cost(1, 1);

    /** An entry that changes is deleted and put. */
    static final Cost INDEX = new Cost(2, 0);

    static final Cost RULE = new Cost(1, 0);

    static Cost of(TreeDef tree) {
      return switch (tree) {
        case TreeDef.Root _, TreeDef.Rows _ -> ROW;
        case TreeDef.Entries _ -> INDEX;
        case TreeDef.Rule _ -> RULE;
      };
    }

    Cost plus(Cost other) {
      return new Cost(writes + other.writes, copies + other.copies);
    }
  }

  private final Forest forest;
  private final Tables tables;
  private final Map<TableId, Cost> costs = new HashMap<>();

  CommitSizer(Forest forest, Tables tables) {
    this.forest = forest;
    this.tables = tables;
    Map<TreeId, TableId> roots = new HashMap<>();
    tables.placements().forEach((table, placement) -> roots.put(placement.rows(), table));
    forest.trees().keySet().forEach(tree -> charge(tree, roots));
    forest.freezes().values().forEach(frozen -> frozen.forEach(tree -> charge(tree, roots)));
  }

  private void charge(TreeId tree, Map<TreeId, TableId> roots) {
    TreeId root = tree;
    while (forest.trees().get(root) instanceof TreeDef.Derived derived && derived.at() == null) {
      root = derived.source();
    }
    TreeDef definition = forest.trees().get(tree);
    TableId table = roots.get(root);
    if (definition != null && table != null) {
      costs.merge(table, Cost.of(definition), Cost::plus);
    }
  }

  @SuppressWarnings("ReferenceEquality") // Both are replaced when they change, and are large.
  boolean isFor(Forest otherForest, Tables otherTables) {
    return forest == otherForest && tables == otherTables;
  }

  /** Returns the changes of each commit at the head of the list, as far as they fit one command. */
  List<List<RowChange>> fittingCommits(List<LogEntry> entries) {
    Budget budget = new Budget();
    return entries.stream()
        .takeWhile(LogEntry::isCommit)
        .map(CommitSizer::changes)
        .takeWhile(changes -> changes.stream().allMatch(budget::spend))
        .toList();
  }

  /** Returns how many changes at the head of the list go into one command, and at least one. */
  int fittingChanges(List<RowChange> changes) {
    return (int) Math.max(1, changes.stream().takeWhile(new Budget()::spend).count());
  }

  static List<RowChange> changes(LogEntry commit) {
    return ((LogEvent.Commit) commit.event()).changes();
  }

  private final class Budget {
    private long writes;
    private long bytes;

    /** Counts a change, and returns whether all that was counted still fits. */
    boolean spend(RowChange change) {
      Cost cost = Objects.requireNonNullElse(costs.get(change.table()), Cost.ROW);
      writes += cost.writes();
      bytes += cost.copies() * (length(change.before()) + length(change.after()));
      return writes <= MOST_WRITES && bytes <= MOST_BYTES;
    }

    private static long length(@Nullable Bytes row) {
      return row == null ? 0 : row.length();
    }
  }
}
