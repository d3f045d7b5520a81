package io.anabranch.branching.branch;

import io.anabranch.base.Bytes;
import io.anabranch.branching.legacy.KeyChange;
import io.anabranch.branching.legacy.OldRules;
import io.anabranch.branching.legacy.Rekeying;
import io.anabranch.branching.read.PlacedReader;
import io.anabranch.branching.read.TableMisfits;
import io.anabranch.branching.read.Trees;
import io.anabranch.model.change.RowMapping;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.change.TableChange;
import io.anabranch.model.row.KeyRange;
import io.anabranch.model.row.RowChange;
import io.anabranch.model.row.RowCursor;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.Table;
import io.anabranch.model.schema.TableId;
import io.anabranch.net.CallException;
import io.anabranch.protocol.BranchRequests;
import io.anabranch.protocol.HistoryRequests;
import io.anabranch.protocol.SwitchPlan;
import io.anabranch.shard.role.TableReader;
import io.anabranch.store.RootEditor;
import io.anabranch.store.StoreReader;
import io.anabranch.store.TreeId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One branch on one shard. It reads its hold if it has one, and otherwise what is fed.
 *
 * @param cutId the last cut at which it started or paused
 * @param fed complete trees that follow the mirror, or null if the branch's schema has none
 * @param catchUp trees that are being built to follow the mirror, and will be the fed ones
 * @param keepsRows true from its first switch that says so: it copies no table for a widening
 * @param overdraft set while it is shed. Nothing that it adds follows the mirror then.
 */
public record Branch(
    long startPosition,
    long cutId,
    boolean paused,
    SwitchPlan.Anchor anchor,
    Overlay overlay,
    @Nullable Base fed,
    @Nullable Hold hold,
    @Nullable Base catchUp,
    @Nullable Pending pending,
    @Nullable Boolean keepsRows,
    @Nullable Overdraft overdraft) {
  /**
   * A schema switch under way.
   *
   * @param base null until the mirror has reached the anchor's version
   * @param live whether the base follows the mirror, and so ends the hold
   * @param newKeys only for the {@link OldRules}
   * @param defersBuild true if it swaps to interim tables where it can
   * @param keyChanges only for the {@link OldRules}
   * @param refused true if the new schema cannot be computed from production's rows. The base is
   *     empty then, and the switch never swaps.
   * @param keyMoves only for the {@link OldRules}
   */
  public record Pending(
      SchemaChange change,
      SwitchPlan.Anchor anchor,
      Overlay overlay,
      @Nullable Base base,
      boolean live,
      Map<TableId, RowMapping> newKeys,
      @Nullable Boolean defersBuild,
      @Nullable Map<TableId, KeyChange> keyChanges,
      @Nullable Boolean refused,
      @Nullable Map<TableId, Rekeying> keyMoves) {
    Pending on(@Nullable Base next, boolean isLive, boolean isRefused) {
      return new Pending(
          change,
          anchor,
          overlay,
          next,
          isLive,
          Map.of(),
          defersBuild,
          null,
          isRefused ? true : null,
          keyMoves);
    }

    public boolean isRefused() {
      return Boolean.TRUE.equals(refused);
    }
  }

  public Branch with(Overlay nextOverlay, @Nullable Pending nextPending) {
    return new Branch(
        startPosition,
        cutId,
        paused,
        anchor,
        nextOverlay,
        fed,
        hold,
        catchUp,
        nextPending,
        keepsRows,
        overdraft);
  }

  public Schema schema() {
    return overlay.rows().schema();
  }

  public Base base() {
    return hold != null ? hold.base() : Objects.requireNonNull(fed, "neither held nor fed");
  }

  public Trees baseTrees(StoreReader store) {
    return hold != null ? hold.trees(store) : Trees.live(store);
  }

  /** Counts the rows that it has written or deleted. */
  public long ownRows(StoreReader store) {
    return ownRowsByTable(store).values().stream().mapToLong(Long::longValue).sum();
  }

  /** Counts them by the name of each table that has any. */
  public Map<String, Long> ownRowsByTable(StoreReader store) {
    Map<String, Long> counts = new HashMap<>();
    for (Table table : schema().tables()) {
      long count = overlay.entries(table.id(), store);
      if (count > 0) {
        counts.put(table.name(), count);
      }
    }
    return counts;
  }

  public Branch with(Hold next) {
    return new Branch(
        startPosition,
        cutId,
        paused,
        anchor,
        overlay,
        fed,
        next,
        catchUp,
        pending,
        keepsRows,
        overdraft);
  }

  /** Returns a table as clients see it. */
  public TableReader table(TableId table, StoreReader store) {
    BaseTable rows = base().tables().get(table);
    return rows == null
        ? PlacedReader.of(overlay.rows(), table, store)
        : new OverlaidReader(this, table, rows, store);
  }

  /** Returns whether it is a branch of the past that cannot show all tables of its time. */
  public boolean lacksTables() {
    return hold != null && !hold.missing().isEmpty();
  }

  /**
   * Returns whether it is fed across a merge that only earlier {@link Rules} followed. One whose
   * switch may be armed does not count, since that must stay able to swap.
   */
  public boolean isFedByGuessing(History history) {
    return fed != null
        && pending == null
        && history
            .mappings(fed.productionVersion(), anchor, schema(), overlay.pinned().keySet())
            .isEmpty();
  }

  public BranchRequests.Feeding feeding() {
    if (paused) {
      return BranchRequests.Feeding.PAUSED;
    }
    if (fed != null) {
      return BranchRequests.Feeding.LIVE;
    }
    return catchUp != null || overdraft != null
        ? BranchRequests.Feeding.CATCHING_UP
        : BranchRequests.Feeding.NEEDS_REBASE;
  }

  /** Returns the trees of the forest that are in use, and so complete. */
  public Set<TreeId> completeTrees() {
    Set<TreeId> trees = overlay.trees();
    if (fed != null) {
      trees.addAll(fed.trees());
    }
    if (hold != null) {
      trees.addAll(hold.unfrozen(hold.base()));
    }
    return trees;
  }

  /** Returns the trees that only the pending switch uses. */
  public Set<TreeId> switchTrees() {
    if (pending == null) {
      return Set.of();
    }
    Set<TreeId> trees = pending.overlay().trees();
    if (pending.base() != null) {
      trees.addAll(
          pending.live() || hold == null ? pending.base().trees() : hold.unfrozen(pending.base()));
    }
    trees.removeAll(completeTrees());
    return trees;
  }

  public Set<TreeId> trees() {
    Set<TreeId> trees = completeTrees();
    trees.addAll(switchTrees());
    if (catchUp != null) {
      trees.addAll(catchUp.trees());
    }
    trees.addAll(OldRules.treesOfMoves(this));
    targetTrees().forEach(trees::addAll);
    return trees;
  }

  /** Returns, for each interim table that is being built, the trees of the forest that it needs. */
  public List<Set<TreeId>> targetTrees() {
    List<Set<TreeId>> all = new ArrayList<>();
    if (fed != null) {
      fed.targets().forEach(target -> all.add(target.placement().trees()));
    }
    if (hold != null) {
      hold.base().targets().forEach(target -> all.add(hold.unfrozen(target)));
    }
    return all;
  }

  /** Returns whether this replica has built every table that the branch reads. */
  public boolean isBuilt(StoreReader store) {
    Trees trees = baseTrees(store);
    return base().tables().values().stream().allMatch(table -> table.built(trees).isPresent());
  }

  /** Returns null for a table that holds no rows of production, or none yet. */
  @Nullable Clashes clashes(Table table, StoreReader store) {
    BaseTable base = base().tables().get(table.id());
    return base == null || base.isAbsent(store) ? null : new Clashes(this, table, base, store);
  }

  /** Returns whether it wrote to a table, under an earlier leader, that has yet to come here. */
  boolean hasUnknownClashes(Table table, StoreReader store) {
    BaseTable base = base().tables().get(table.id());
    return base != null && base.isAbsent(store) && overlay.entries(table.id(), store) > 0;
  }

  /** Returns each table's misfits, given its rows that share a unique value with an own row. */
  public List<TableMisfits> misfits(
      StoreReader store, Function<Table, TableMisfits.Others> clashes) {
    List<TableMisfits> misfits = new ArrayList<>();
    for (Table table : schema().tables()) {
      BaseTable base = base().tables().get(table.id());
      if (base != null) {
        misfits.add(base.misfits(table, baseTrees(store)).and(clashes.apply(table)));
      }
    }
    return misfits;
  }

  /** Returns a table as production's rows and the branch's own writes over them. */
  public HistoryRequests.Part history(Table table, StoreReader store) {
    TableId id = table.id();
    BaseTable base = base().tables().get(id);
    boolean absent = base != null && base.isAbsent(store);
    if (absent && overlay.entries(id, store) > 0) {
      throw new CallException.NotDelivered("table " + table.name() + " is still being copied");
    }
    TableReader fed = base == null || absent ? null : base.reader(table, baseTrees(store));
    List<Bytes> rows =
        fed != null
            ? HistoryRequests.rowsOf(fed.scan(KeyRange.ALL, false))
            : absent ? null : List.of();
    TableReader written = PlacedReader.of(overlay.rows(), id, store);
    List<RowChange> own = new ArrayList<>();
    try (RowCursor keys = HiddenKeys.scan(overlay, table, store)) {
      for (long bytes = 0; (rows != null || own.isEmpty()) && keys.next(); ) {
        Bytes key = keys.key();
        Bytes after = written.get(key);
        boolean found = !HiddenKeys.isInsert(keys.value());
        own.add(
            new RowChange(
                id,
                key,
                found && fed != null ? fed.get(key) : null,
                after,
                found ? RowChange.FOUND : Bytes.EMPTY));
        bytes += key.length() + (after == null ? 0 : after.length());
        if (bytes > HistoryRequests.MOST_BYTES) {
          rows = null;
        }
      }
    }
    Overlay.Pinned pin = overlay.pinned().get(id);
    return new HistoryRequests.Part(
        table, overlay.digest(id, store), rows, own, pin == null ? null : pin.fingerprint());
  }

  /** Applies a commit made on the branch. */
  public void write(RootEditor batch, List<RowChange> changes) {
    for (RowChange change : changes) {
      overlay.write(batch, change);
    }
  }

  /**
   * Returns the tables of production's to which the pending switch gives another key. Hidden keys
   * never move, so it must meet none there that hides a row.
   */
  List<Table> rekeyedTables() {
    List<Table> tables = new ArrayList<>();
    for (TableChange change :
        pending == null ? List.<TableChange>of() : pending.change().tables()) {
      if (change instanceof TableChange.Altered altered
          && !altered.rows().keepsKey()
          && !(anchor.edits().find(change.id()).orElse(null) instanceof TableChange.Created)) {
        tables.add(schema().table(change.id()));
      }
    }
    return tables;
  }
}
