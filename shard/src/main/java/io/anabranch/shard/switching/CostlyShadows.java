package io.anabranch.shard.switching;

import io.anabranch.base.Bytes;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.change.TableChange;
import io.anabranch.model.expr.CostlyExpressions;
import io.anabranch.model.row.RowChange;
import io.anabranch.model.schema.Layout;
import io.anabranch.model.schema.TableId;
import io.anabranch.shard.staging.RowVersion;
import io.anabranch.shard.staging.StagedRows;
import io.anabranch.store.Forest;
import io.anabranch.store.TreeCost;
import io.anabranch.store.TreeDef;
import io.anabranch.store.TreeId;
import io.anabranch.store.tree.Foresight;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Counts what one switch's shadows would compute for some writes, on the tables where that may be
 * much. It is for one thread.
 */
final class CostlyShadows {
  /** About what one entry of a drain takes. */
  private static final int ROWS_OF_A_SLICE = 1024;

  private static final long BYTES_OF_A_SLICE = 1 << 20;

  private record Source(TreeId root, Layout layout, Map<TreeId, TreeDef.Derived> trees) {}

  private final Map<TableId, Source> sources;
  private final Map<TableId, TreeCost> compiled = new HashMap<>();

  private final @Nullable Foresight foresight;

  private CostlyShadows(Map<TableId, Source> sources, @Nullable Foresight foresight) {
    this.sources = sources;
    this.foresight = foresight;
  }

  static CostlyShadows of(SchemaChange change, Set<TreeId> shadows, Forest forest) {
    Map<TreeId, Map<TreeId, TreeDef.Derived>> byRoot = new HashMap<>();
    for (TreeId id : shadows) {
      if (forest.trees().get(id) instanceof TreeDef.Derived tree) {
        TreeId root = tree.source();
        while (forest.trees().get(root) instanceof TreeDef.Derived above) {
          root = above.source();
        }
        byRoot.computeIfAbsent(root, _ -> new HashMap<>()).put(id, tree);
      }
    }
    Map<Layout, Source> byLayout = new HashMap<>();
    byRoot.forEach((root, trees) -> {
      if (forest.trees().get(root) instanceof TreeDef.Root live
          && trees.values().stream()
              .flatMap(tree -> tree.expressions().stream())
              .anyMatch(CostlyExpressions::worksOnLongValues)) {
        byLayout.put(live.layout(), new Source(root, live.layout(), trees));
      }
    });
    Map<TableId, Source> sources = new HashMap<>();
    for (TableChange table : byLayout.isEmpty() ? List.<TableChange>of() : change.tables()) {
      if (table instanceof TableChange.Altered altered
          && byLayout.containsKey(altered.before().layout())) {
        sources.put(table.id(), byLayout.get(altered.before().layout()));
      }
    }
    return new CostlyShadows(sources, null);
  }

  /** Returns one for another thread, whose results spare the loop the same work. */
  CostlyShadows keepingIn(Foresight results) {
    return new CostlyShadows(sources, results);
  }

  boolean includes(TableId table) {
    return sources.containsKey(table);
  }

  /** Returns about how many nanoseconds they take, or just some number above the limit. */
  long nanosOf(List<RowChange> changes, long limit) {
    long nanos = 0;
    for (int i = 0; i < changes.size() && nanos <= limit; i++) {
      RowChange row = changes.get(i);
      nanos += nanosOf(row.table(), row.key(), row.before(), row.after(), limit - nanos);
    }
    return nanos;
  }

  /** Returns whether no slice of a large transaction passes the limit, as far as that is wanted. */
  boolean allowsEachSlice(StagedRows staged, long limit, BooleanSupplier isWanted) {
    for (Bytes next = Bytes.EMPTY; next != null && isWanted.getAsBoolean(); ) {
      StagedRows.Slice slice = staged.slice(next, ROWS_OF_A_SLICE, BYTES_OF_A_SLICE, false);
      long nanos = 0;
      for (StagedRows.History row : slice.rows()) {
        RowVersion last = row.versions().getLast();
        nanos += nanosOf(row.table(), row.key(), last.before(), last.after(), limit - nanos);
        if (nanos > limit) {
          return false;
        }
      }
      next = slice.next();
    }
    return true;
  }

  private long nanosOf(
      TableId table, Bytes key, @Nullable Bytes before, @Nullable Bytes after, long limit) {
    Source source = sources.get(table);
    if (source == null) {
      return 0;
    }
    TreeCost cost =
        compiled.computeIfAbsent(
            table, _ -> new TreeCost(source.root(), source.layout(), source.trees(), limit));
    cost.restart(limit);
    cost.keepIn(foresight);
    if (cost.add(key, before, after)) {
      return cost.computing();
    }
    compiled.remove(table);
    return limit + 1;
  }
}
