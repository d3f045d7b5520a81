package io.anabranch.branching.branch;

import io.anabranch.model.change.Reversal;
import io.anabranch.model.change.RowMapping;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.change.StoredChanges;
import io.anabranch.model.change.TableChange;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.Table;
import io.anabranch.model.schema.TableId;
import io.anabranch.protocol.SwitchPlan;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;

/**
 * Production's schema changes that this mirror has seen, each under the version that it started
 * from.
 */
public record History(NavigableMap<Long, SchemaChange> changes) {
  /** A merge of one table, and how a branch from before it gets the old rows back. */
  public record Undone(TableChange.Altered change, RowMapping back, boolean isRevert) {}

  /** Returns the merges that a branch undoes on one of its tables, newest first. */
  public List<Undone> undoneBy(Branch branch, TableId table) {
    long anchored = branch.anchor().productionVersion();
    return undo(table, visible(anchored, Math.max(anchored, branch.base().productionVersion())))
        .orElseThrow()
        .reversed();
  }

  /** Returns those of the merges that altered a table, unless one of them cannot be undone. */
  private static Optional<List<Undone>> undo(TableId table, List<SchemaChange> merges) {
    List<Undone> undone = new ArrayList<>();
    for (SchemaChange change : merges) {
      if (change.find(table).orElse(null) instanceof TableChange.Altered altered) {
        Optional<RowMapping.Inverse> inverse = change.inverseOf(altered);
        if (inverse.isEmpty()) {
          return Optional.empty();
        }
        undone.add(new Undone(altered, inverse.get().rows(), change.reversal() != null));
      }
    }
    return Optional.of(undone);
  }

  /** Returns the tables whose keys production changed between two bases. */
  public Set<TableId> rekeyed(Base before, Base after) {
    return HiddenKeys.newKeys(this, before, after).keySet();
  }

  /** Returns the net change from one version to a later one. */
  SchemaChange between(long from, long to) {
    // Rows from before a revert have the hidden values that it brings back.
    return Reversal.cancelPairs(
            changes.subMap(from, to).values().stream()
                .map(change -> change.reversal() == null ? StoredChanges.visible(change) : change)
                .toList())
        .stream()
        .reduce(SchemaChange.NONE, SchemaChange::then);
  }

  /**
   * Returns the changes between two versions as clients saw them, without those that were reverted.
   */
  private List<SchemaChange> visible(long from, long to) {
    return Reversal.cancelPairs(
        changes.subMap(from, to).values().stream().map(StoredChanges::visible).toList());
  }

  /**
   * Returns, for each table of a branch that production has at a version, how production's rows
   * become the branch's. Changes made after the branch's anchor are undone on the row; if one
   * cannot be, there is no answer.
   */
  Optional<Map<TableId, RowMapping>> mappings(
      long version, SwitchPlan.Anchor anchor, Schema branch) {
    long anchored = anchor.productionVersion();
    SchemaChange forward =
        version < anchored ? between(version, anchored).then(anchor.edits()) : anchor.edits();
    List<SchemaChange> undone = version > anchored ? visible(anchored, version) : List.of();
    Map<TableId, RowMapping> mappings = new HashMap<>();
    for (Table table : branch.tables()) {
      TableChange edit = forward.find(table.id()).orElse(null);
      List<TableChange> later =
          undone.stream().flatMap(change -> change.find(table.id()).stream()).toList();
      if (edit instanceof TableChange.Created
          || !later.stream().allMatch(TableChange.Altered.class::isInstance)) {
        continue;
      }
      RowMapping mapping =
          edit instanceof TableChange.Altered altered
              ? altered.rows()
              : RowMapping.identity(table.layout());
      Optional<List<Undone>> merges = undo(table.id(), undone);
      if (merges.isEmpty()) {
        return Optional.empty();
      }
      for (Undone merge : merges.get()) {
        mapping = merge.back().then(mapping);
      }
      mappings.put(table.id(), mapping);
    }
    return Optional.of(mappings);
  }
}
