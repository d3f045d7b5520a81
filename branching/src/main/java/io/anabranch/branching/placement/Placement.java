package io.anabranch.branching.placement;

import com.google.common.collect.Maps;
import io.anabranch.base.SqlState;
import io.anabranch.model.change.RowMapping;
import io.anabranch.model.schema.IndexId;
import io.anabranch.store.Store;
import io.anabranch.store.TreeId;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The trees that hold one table.
 *
 * @param guards rules for the constraints that the table's source does not already enforce
 * @param inPlace for a shadow that has its source's rows, what they are read through until the swap
 */
public record Placement(
    TreeId rows, Map<IndexId, TreeId> indexes, List<Guard> guards, @Nullable RowMapping inPlace) {
  public Placement(TreeId rows, Map<IndexId, TreeId> indexes, List<Guard> guards) {
    this(rows, indexes, guards, null);
  }

  /** A rule tree, and the error of a row for which its condition is false. */
  public record Guard(TreeId tree, SqlState state, String reason) {
    static final String TRIAL = "an expression is tried";

    /**
     * Returns whether it only tries a value that cannot fail, so that no statement waits for it.
     */
    public boolean isTrial() {
      return reason.equals(TRIAL);
    }
  }

  public TreeId index(IndexId index) {
    return Objects.requireNonNull(indexes.get(index), "unplaced index");
  }

  public Map<IndexId, Long> indexBytes(Store store) {
    return Map.copyOf(Maps.transformValues(indexes, store::diskBytes));
  }

  public int treeCount() {
    return 1 + indexes.size() + guards.size();
  }

  public Set<TreeId> trees() {
    Set<TreeId> trees = new HashSet<>(indexes.values());
    trees.add(rows);
    guards.forEach(guard -> trees.add(guard.tree()));
    return trees;
  }
}
