package io.anabranch.branching.written;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.change.TableChange;
import io.anabranch.model.schema.Table;
import io.anabranch.model.schema.TableId;
import io.anabranch.protocol.OwnWriteRequests.HistoryWrite;
import io.anabranch.protocol.OwnWriteRequests.Timing;
import io.anabranch.protocol.SwitchPlan;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/**
 * When a branch wrote each table, in relation to its DDL and to its migration tool's history.
 *
 * @param unlisted the tables written since the last row of history
 * @param listed the tables whose rows a row of history followed, with the mark of that. Neither a
 *     reset nor a merge ends this, since the history would still say that the migration ran.
 * @param discarded the tables of which a reset took rows that the next row of history may list
 * @param resetAlone the tables whose rows a reset took while it kept those of others, of which any
 *     may be a history that only a request will name
 */
record WriteOrder(
    Map<TableId, Timing> unlisted,
    Map<TableId, Long> listed,
    Set<TableId> discarded,
    Set<TableId> resetAlone) {

  static final WriteOrder NONE = new WriteOrder(Map.of(), Map.of(), Set.of(), Set.of());

  WriteOrder afterRows(Set<TableId> tables, Timing timing) {
    if (unlisted.keySet().containsAll(tables)) {
      return this;
    }
    Map<TableId, Timing> next = new HashMap<>(unlisted);
    tables.forEach(table -> next.putIfAbsent(table, timing));
    return new WriteOrder(next, listed, discarded, resetAlone);
  }

  /** Whatever history comes next is that of this DDL, and not of rows that were discarded. */
  WriteOrder afterDdl() {
    return new WriteOrder(
        Maps.toMap(unlisted.keySet(), _ -> Timing.BEFORE_DDL), listed, Set.of(), resetAlone);
  }

  WriteOrder afterHistory(HistoryWrite write) {
    Map<TableId, Long> next = new HashMap<>(listed);
    for (TableId table :
        Iterables.concat(
            unlisted.keySet(), write.tables(), write.withDdl() ? Set.<TableId>of() : discarded)) {
      next.put(table, write.mark());
    }
    return new WriteOrder(Map.of(), next, Set.of(), resetAlone);
  }

  /** Before version 6, rows from after the last DDL were not counted as discarded. */
  WriteOrder afterReset(SwitchPlan plan, boolean whole, Set<TableId> filled) {
    Predicate<TableId> resets = table -> plan.resetsAny(Set.of(table));
    boolean strict = plan.anchor() != null && plan.anchor().isStrict();
    Set<TableId> taken = Sets.filter(Sets.union(filled, unlisted.keySet()), resets::test);
    Set<TableId> lost =
        Sets.filter(
            taken,
            table -> strict || filled.contains(table) || unlisted.get(table) != Timing.AFTER_DDL);
    return new WriteOrder(
        Map.copyOf(Maps.filterKeys(unlisted, table -> !resets.test(table))),
        listed,
        Set.copyOf(Sets.union(discarded, lost)),
        whole ? Set.of() : Set.copyOf(Sets.union(resetAlone, taken)));
  }

  /** Production has the edits that these rows went with. */
  WriteOrder afterMerge() {
    return new WriteOrder(Map.of(), listed, Set.of(), Set.of());
  }

  /** Follows tables to the ids that a rebase gives them, and forgets those that are dropped. */
  WriteOrder across(SchemaChange change) {
    return new WriteOrder(
        across(change, unlisted),
        across(change, listed),
        across(change, discarded),
        across(change, resetAlone));
  }

  boolean wasReset(TableId table) {
    return discarded.contains(table) || resetAlone.contains(table);
  }

  private static Set<TableId> across(SchemaChange change, Set<TableId> tables) {
    return Set.copyOf(across(change, Maps.toMap(tables, _ -> true)).keySet());
  }

  private static <V> Map<TableId, V> across(SchemaChange change, Map<TableId, V> byTable) {
    Map<TableId, V> next = new HashMap<>(byTable);
    Map<TableId, V> altered = new HashMap<>();
    for (TableChange table : change.tables()) {
      switch (table) {
        case TableChange.Created _ -> {}
        case TableChange.Dropped(Table before) -> next.remove(before.id());
        case TableChange.Altered edit ->
            Optional.ofNullable(next.remove(edit.before().id()))
                .ifPresent(value -> altered.put(edit.after().id(), value));
      }
    }
    next.putAll(altered);
    return next;
  }
}
