package io.anabranch.branching.branch;

import io.anabranch.model.change.Reversal;
import io.anabranch.model.change.RowMapping;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.change.StoredChanges;
import io.anabranch.model.change.TableChange;
import io.anabranch.model.change.Translator;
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
public record History(NavigableMap<Long, SchemaChange> changes, Rules rules) {
  /** A merge of one table, and how a branch from before it gets the old rows back. */
  public record Undone(TableChange.Altered change, RowMapping back, boolean isRevert) {}

  /** Returns the merges that a branch undoes on one of its tables, newest first. */
  public List<Undone> undoneBy(Branch branch, TableId table) {
    if (branch.overlay().pinned().containsKey(table)) {
      return List.of();
    }
    long anchored = branch.anchor().productionVersion();
    return undo(table, visible(anchored, Math.max(anchored, branch.base().productionVersion())))
        .orElseThrow()
        .reversed();
  }

  /** Returns those of the merges that altered a table, unless one of them cannot be undone. */
  private Optional<List<Undone>> undo(TableId table, List<SchemaChange> merges) {
    List<Undone> undone = new ArrayList<>();
    for (SchemaChange change : merges) {
      if (change.find(table).orElse(null) instanceof TableChange.Altered altered) {
        Optional<RowMapping.Inverse> inverse = rules.inverse(change, altered);
        if (inverse.isEmpty()) {
          return Optional.empty();
        }
        undone.add(new Undone(altered, inverse.get().rows(), change.reversal() != null));
      }
    }
    return Optional.of(undone);
  }

  /** Returns whether a branch was fed across a change of a table that it can only guess back. */
  public boolean isGuessedBy(Branch branch, TableId table) {
    long anchored = branch.anchor().productionVersion();
    long fedTo = Math.max(anchored, branch.base().productionVersion());
    // Every read asks, and only the second span, which leaves out what was reverted, is costly.
    return !branch.overlay().pinned().containsKey(table)
        && new Span(List.copyOf(changes.subMap(anchored, fedTo).values()), true)
            .isUndoneByGuessing(table)
        && span(fedTo, anchored).isUndoneByGuessing(table);
  }

  /** Returns a table as production stored it at a version, unless it has not changed since. */
  public Optional<Table> formerTable(TableId table, long version) {
    return changes.tailMap(version).values().stream()
        .flatMap(change -> change.find(table).stream())
        .findFirst()
        .map(change ->
            switch (change) {
              case TableChange.Altered altered -> altered.before();
              case TableChange.Dropped dropped -> dropped.before();
              case TableChange.Created created -> created.after();
            });
  }

  /** Returns the way from one version to another, which may be the earlier one. */
  public Span span(long from, long to) {
    if (from > to) {
      return new Span(visible(to, from), true);
    }
    // Rows from before a revert have the hidden values that it brings back.
    return new Span(
        Reversal.cancelPairs(
            changes.subMap(from, to).values().stream()
                .map(change -> change.reversal() == null ? StoredChanges.visible(change) : change)
                .toList()),
        false);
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
   * cannot be, or they add up to too large an expression, there is no answer.
   */
  public Optional<Map<TableId, RowMapping>> mappings(
      long version, SwitchPlan.Anchor anchor, Schema branch) {
    return mappings(version, anchor, branch, Set.of());
  }

  /** Does the same, but for the tables whose rows are pinned. */
  Optional<Map<TableId, RowMapping>> mappings(
      long version, SwitchPlan.Anchor anchor, Schema branch, Set<TableId> pinned) {
    Span span = span(version, anchor.productionVersion());
    Map<TableId, RowMapping> mappings = new HashMap<>();
    for (Table table : branch.tables()) {
      TableChange edit = anchor.edits().find(table.id()).orElse(null);
      if (edit instanceof TableChange.Created
          || pinned.contains(table.id())
          || anchor.masking().withheld().contains(table.id())
          || !span.keeps(table.id())) {
        continue;
      }
      Optional<RowMapping> mapping =
          fromBase(anchor, table)
              .flatMap(edited ->
                  span.backward()
                      ? undone(table.id(), span, edited, anchor)
                      : span.redone(table.id(), edited));
      if (mapping.isEmpty()) {
        return Optional.empty();
      }
      mappings.put(table.id(), mapping.get());
    }
    return Optional.of(mappings);
  }

  /**
   * Returns how the rows of a branch's base become its own: by the masks, and then by the edits.
   * Every table that shows production's rows is planned from this.
   */
  static Optional<RowMapping> fromBase(SwitchPlan.Anchor anchor, Table table) {
    return anchor
        .masking()
        .before(
            table.id(),
            anchor.edits().find(table.id()).orElse(null) instanceof TableChange.Altered altered
                ? altered.rows()
                : RowMapping.identity(table.layout()));
  }

  private static boolean losesOwnKey(TableId table, Span span, RowMapping edited) {
    return !Translator.keepsKey(edited)
        && edited
            .tryThen(RowMapping.keyOf(edited.to()))
            .filter(key -> span.fromLaterRows(table, key).isEmpty())
            .isPresent();
  }

  private Optional<RowMapping> undone(
      TableId table, Span span, RowMapping edited, SwitchPlan.Anchor anchor) {
    Optional<List<Undone>> merges = undo(table, span.changes());
    // Once production has dropped a column of the old key, or of the branch's own, nothing tells
    // the branch's rows apart.
    if (merges.isEmpty()
        || (rules != Rules.FIRST
            && (span.key(table, edited.from()).isEmpty()
                || losesOwnKey(table, span, edited)
                || span.isUndoneByGuessing(table)))) {
      return Optional.empty();
    }
    Optional<RowMapping> mapping = Optional.of(edited);
    for (Undone merge : merges.get()) {
      mapping = mapping.flatMap(later -> new WayBack(merge.back(), anchor).then(later));
    }
    return mapping;
  }
}
