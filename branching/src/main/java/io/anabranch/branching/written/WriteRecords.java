package io.anabranch.branching.written;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Sets;
import io.anabranch.branching.branch.Branch;
import io.anabranch.branching.legacy.NotedUpdates;
import io.anabranch.branching.support.MetaKey;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.row.RowChange;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.Table;
import io.anabranch.model.schema.TableId;
import io.anabranch.model.schema.TablePurpose;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.KeylessUpdate;
import io.anabranch.protocol.OwnWriteRequests.HistoryWrite;
import io.anabranch.protocol.OwnWriteRequests.TableWrites;
import io.anabranch.protocol.OwnWriteRequests.Timing;
import io.anabranch.protocol.SwitchPlan;
import io.anabranch.store.Batch;
import io.anabranch.store.StoreReader;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One shard's record of each branch's writes. It is replicated state, stored in the batch of the
 * rows or the swap that it tells of, and its size depends on the schema alone. It belongs to the
 * shard's loop.
 *
 * <p>Where a method takes {@code committing}, that tells the tables with a commit under way. A
 * client may have been told of such a commit, so its rows count as written.
 */
public final class WriteRecords {

  /**
   * What is stored for one branch.
   *
   * @param seeding the tables whose next commit brings seed rows, which merge and so do not count.
   *     If another's comes first, the rider's counts in its place
   */
  record Written(WriteOrder order, Fills fills, @Nullable Set<TableId> seeding) {
    Set<TableId> awaitedSeeds() {
      return seeding == null ? Set.of() : seeding;
    }

    static final Written NOTHING = new Written(WriteOrder.NONE, Fills.NONE, null);
  }

  private static final MetaKey<Written> WRITTEN = MetaKey.named("written", Written.class);

  private final StoreReader store;
  private final Map<Long, Written> byBranch;

  public WriteRecords(StoreReader store) {

    this.store = store;
    byBranch = WRITTEN.readAll(store);
  }

  /** Notes a commit, or a slice of a large one. */
  public void commit(Batch batch, DatabaseId id, List<RowChange> changes) {
    Written known = of(id);
    Set<TableId> tables = changes.stream().map(RowChange::table).collect(toSet());
    put(
        batch,
        id,
        known.order().afterRows(Sets.difference(tables, known.awaitedSeeds()), Timing.AFTER_DDL),
        known.fills(),
        Sets.difference(known.awaitedSeeds(), tables));
  }

  /** Returns whether noting the updates would change nothing. */
  public boolean knows(DatabaseId id, Branch branch, List<KeylessUpdate> updates) {
    Fills fills = of(id).fills();
    return fills.with(updates, branch.anchor().edits()).equals(fills);
  }

  public void updates(Batch batch, DatabaseId id, Branch branch, List<KeylessUpdate> updates) {
    Written known = of(id);
    put(batch, id, known.order(), known.fills().with(updates, branch.anchor().edits()));
  }

  public void history(
      Batch batch,
      DatabaseId id,
      Branch branch,
      HistoryWrite write,
      Predicate<TableId> committing) {
    Fills fills = of(id).fills();
    WriteOrder order =
        order(id, branch, committing)
            .afterRows(fills.tables(branch.anchor().edits()), Timing.AFTER_DDL);
    put(batch, id, order.afterHistory(write), fills);
  }

  /** Follows the swap of DDL, a rebase, a reset or a merged branch's adoption. */
  public void swap(
      Batch batch,
      DatabaseId id,
      Branch before,
      Branch after,
      SwitchPlan plan,
      Predicate<TableId> committing) {
    SchemaChange edits = before.anchor().edits();
    Written known = of(id);
    Predicate<TableId> resets = table -> plan.resetsAny(Set.of(table));
    boolean whole = before.schema().tables().stream().map(Table::id).allMatch(resets);
    WriteOrder order =
        known.order().afterReset(plan, whole, known.fills().tables(edits)).across(plan.change());
    Fills fills = known.fills().without(resets).across(plan.change(), edits);
    Set<TableId> seeding = Sets.union(known.awaitedSeeds(), plan.seeds().riding());
    boolean rebased = after.anchor().productionVersion() != before.anchor().productionVersion();
    if (rebased && !edits.isEmpty() && after.anchor().edits().isEmpty()) {
      put(batch, id, order.afterMerge(), Fills.NONE);
    } else if (rebased || plan.change().isEmpty()) {
      put(batch, id, order, fills, seeding);
    } else {
      put(
          batch,
          id,
          order
              .afterRows(Sets.difference(tables(after, committing), seeding), Timing.AFTER_DDL)
              .afterDdl(),
          fills,
          seeding);
    }
  }

  /**
   * Starts the record of a branch that an earlier release wrote, from its rows alone. It replaces
   * whatever this replica gathered by replaying that release's log, which its peers may not have.
   */
  public void startFromRows(
      Batch batch, DatabaseId id, Branch branch, Predicate<TableId> committing) {
    Schema schema = branch.schema();
    SchemaChange edits = branch.anchor().edits();
    NotedUpdates noted = branch.overlay().noted();
    Fills fills = noted == null ? Fills.NONE : Fills.NONE.with(noted.keyless(), edits);
    Set<String> withRows = branch.ownRowsByTable(store).keySet();
    Set<TableId> written =
        tables(branch, committing.or(table -> withRows.contains(schema.table(table).name())));
    WriteOrder order =
        WriteOrder.NONE.afterRows(written, edits.isEmpty() ? Timing.AFTER_DDL : Timing.UNKNOWN);
    if (written.stream()
        .map(schema::table)
        .map(TablePurpose::of)
        .anyMatch(TablePurpose.HISTORY::equals)) {
      order =
          order.afterHistory(new HistoryWrite(TableWrites.UNORDERED, fills.tables(edits), false));
    }
    put(batch, id, order, fills);
  }

  public void drop(Batch batch, DatabaseId id) {
    byBranch.remove(id.value());
    WRITTEN.at(id.value()).delete(batch);
  }

  /** Reports on each table that the branch wrote, but for a migration tool's own. */
  public List<TableWrites> report(DatabaseId id, Branch branch, Predicate<TableId> committing) {
    WriteOrder order = order(id, branch, committing);
    Fills noted = of(id).fills();
    Map<TableId, List<KeylessUpdate>> fills =
        noted.of(branch.anchor().edits()).collect(groupingBy(KeylessUpdate::table));
    List<TableWrites> report = new ArrayList<>();
    for (Table table : branch.schema().tables()) {
      Timing timing = order.unlisted().getOrDefault(table.id(), Timing.NEVER);
      Long mark = order.listed().get(table.id());
      List<KeylessUpdate> updates = fills.getOrDefault(table.id(), List.of());
      boolean reset = order.wasReset(table.id());
      if ((timing != Timing.NEVER || reset || mark != null || !updates.isEmpty())
          && Set.of(TablePurpose.DATA, TablePurpose.REFILLED).contains(TablePurpose.of(table))) {
        report.add(
            new TableWrites(
                table.id(),
                table.name(),
                timing,
                reset,
                mark == null ? Set.of() : Set.of(mark),
                updates.stream()
                    .flatMap(update -> update.columns().stream())
                    .map(column -> table.column(column).name())
                    .collect(toSet()),
                updates.stream().map(KeylessUpdate::asUsing).filter(Objects::nonNull).toList()));
      }
    }
    return report;
  }

  private WriteOrder order(DatabaseId id, Branch branch, Predicate<TableId> committing) {
    return of(id)
        .order()
        .afterRows(
            Sets.difference(tables(branch, committing), of(id).awaitedSeeds()), Timing.AFTER_DDL);
  }

  private static Set<TableId> tables(Branch branch, Predicate<TableId> wanted) {
    return branch.schema().tables().stream().map(Table::id).filter(wanted).collect(toSet());
  }

  private Written of(DatabaseId id) {
    return byBranch.getOrDefault(id.value(), Written.NOTHING);
  }

  private void put(Batch batch, DatabaseId id, WriteOrder order, Fills fills) {
    put(batch, id, order, fills, of(id).awaitedSeeds());
  }

  private void put(
      Batch batch, DatabaseId id, WriteOrder order, Fills fills, Set<TableId> seeding) {
    var next = new Written(order, fills, seeding.isEmpty() ? null : Set.copyOf(seeding));
    if (!next.equals(of(id))) {
      byBranch.put(id.value(), next);
      WRITTEN.at(id.value()).write(batch, next);
    }
  }
}
