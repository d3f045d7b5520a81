package io.anabranch.branching.branch;

import io.anabranch.base.Bytes;
import io.anabranch.branching.read.PlacedReader;
import io.anabranch.branching.read.TableMisfits;
import io.anabranch.branching.read.Trees;
import io.anabranch.model.change.RowMapping;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.row.RowChange;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.Table;
import io.anabranch.model.schema.TableId;
import io.anabranch.protocol.BranchRequests;
import io.anabranch.protocol.SwitchPlan;
import io.anabranch.shard.role.TableReader;
import io.anabranch.store.Batch;
import io.anabranch.store.FreezeId;
import io.anabranch.store.Store;
import io.anabranch.store.StoreReader;
import io.anabranch.store.TreeId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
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
    @Nullable Boolean keepsRows) {
  /**
   * A schema switch under way.
   *
   * @param base null until the mirror has reached the anchor's version
   * @param live whether the base follows the mirror, and so ends the hold
   * @param newKeys the {@link KeyChange#ofRow}s of a switch that 0.2.0 planned
   * @param defersBuild true if it swaps to interim tables where it can
   * @param keyChanges for the tables whose rows in this base do not tell their present identities,
   *     how the hidden keys become the keys of those rows
   * @param refused true if the new schema cannot be computed from production's rows. The base is
   *     empty then, and the switch never swaps.
   * @param keyMoves for the tables whose hidden keys change at the swap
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

    Pending with(
        Overlay next, @Nullable Map<TableId, KeyChange> changes, Map<TableId, Rekeying> moves) {
      return new Pending(
          change, anchor, next, base, live, Map.of(), defersBuild, changes, refused, moves);
    }

    Map<TableId, Rekeying> moves() {
      return Objects.requireNonNullElse(keyMoves, Map.of());
    }

    /** Returns whether it is planned, and some hidden keys have yet to move. */
    boolean movesKeys() {
      return base != null && !moves().values().stream().allMatch(Rekeying::isDone);
    }

    Optional<KeyChange> keyChange(TableId table) {
      return keyChanges != null
          ? Optional.ofNullable(keyChanges.get(table))
          : Optional.ofNullable(newKeys.get(table)).map(rows -> new KeyChange(rows, null));
    }

    boolean isRefused() {
      return Boolean.TRUE.equals(refused);
    }
  }

  Branch with(Overlay nextOverlay, @Nullable Pending nextPending) {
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
        keepsRows);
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

  @Nullable FreezeId freeze() {
    return hold == null ? null : hold.freeze();
  }

  /** Returns the keys of the production rows that it has replaced or deleted. */
  public HoldTree holds(TableId table) {
    return new HoldTree(overlay.hidden(table), freeze());
  }

  /** Returns whether a table's hidden keys may move when production's key changes. */
  public boolean holdsFollowProduction(TableId table) {
    RowIdentity identity = overlay.identity(table, base().tables().get(table));
    return !identity.isOwnKey() || identity.version() != null;
  }

  /** Counts the rows that it has written or deleted. */
  public long ownRows(StoreReader store) {
    return ownRowsByTable(store).values().stream().mapToLong(Long::longValue).sum();
  }

  /** Counts them by the name of each table that has any. */
  public Map<String, Long> ownRowsByTable(StoreReader store) {
    Map<String, Long> counts = new HashMap<>();
    for (Table table : schema().tables()) {
      long written = store.tree(overlay.rows().placement(table.id()).rows(), null).count();
      long count = Math.max(written, holds(table.id()).open(store).count());
      if (count > 0) {
        counts.put(table.name(), count);
      }
    }
    return counts;
  }

  /** Returns the keys that are moving: for its switch, or else for the end of its hold. */
  Map<TableId, Rekeying> moves() {
    if (pending != null) {
      return pending.moves();
    }
    return hold == null || hold.moves() == null ? Map.of() : hold.moves();
  }

  /** Returns whether {@link #moveKeys} has work. */
  public boolean movesKeys() {
    return pending != null
        ? pending.movesKeys()
        : !moves().values().stream().allMatch(Rekeying::isDone);
  }

  /** Returns whether its hold lasts only until its keys have moved. */
  public boolean isHeldForKeys() {
    return hold != null && hold.moves() != null;
  }

  /** Returns the tables whose keys it was held for, once all have moved and the hold can end. */
  public Set<TableId> tablesWithMovedKeys() {
    return isHeldForKeys() && !movesKeys() ? moves().keySet() : Set.of();
  }

  private Branch withMoves(Map<TableId, Rekeying> moves) {
    if (moves.equals(moves())) {
      return this;
    }
    return pending != null
        ? with(overlay, pending.with(pending.overlay(), pending.keyChanges(), moves))
        : with(Objects.requireNonNull(hold).withMoves(moves));
  }

  Branch with(Hold next) {
    return new Branch(
        startPosition, cutId, paused, anchor, overlay, fed, next, catchUp, pending, keepsRows);
  }

  /** Returns the version of production's schema whose key a table's hidden keys are. */
  long identityVersion(TableId table) {
    BaseTable rows = base().tables().get(table);
    return overlay.identities() == null && rows != null
        ? base().productionVersion()
        : Objects.requireNonNullElse(
            overlay.identity(table, rows).version(), anchor.productionVersion());
  }

  /** Returns a table as clients see it. */
  public TableReader table(TableId table, StoreReader store) {
    BaseTable rows = base().tables().get(table);
    return rows == null
        ? PlacedReader.of(overlay.rows(), table, store)
        : new OverlaidReader(this, table, rows, store);
  }

  /**
   * Returns whether it is fed across a merge that only earlier {@link Rules} followed. One whose
   * switch may be armed does not count, since that must stay able to swap.
   */
  public boolean isFedByGuessing(History history) {
    return fed != null
        && pending == null
        && history.mappings(fed.productionVersion(), anchor, schema()).isEmpty();
  }

  public BranchRequests.Feeding feeding() {
    if (paused) {
      return BranchRequests.Feeding.PAUSED;
    }
    if (fed != null) {
      return isHeldForKeys() ? BranchRequests.Feeding.CATCHING_UP : BranchRequests.Feeding.LIVE;
    }
    return catchUp != null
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
    moves().values().forEach(move -> trees.addAll(move.trees()));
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

  /** Returns null for a table that holds no rows of production. */
  @Nullable Clashes clashes(Table table, StoreReader store) {
    BaseTable base = base().tables().get(table.id());
    return base == null ? null : new Clashes(this, table, base, store);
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

  /**
   * Applies a commit made on the branch. Returns this branch, unless a move of keys has more work
   * now.
   */
  public Branch write(Batch batch, Store store, List<RowChange> changes, History history) {
    Map<TableId, HiddenKeys> hidden = new HashMap<>();
    Map<TableId, Rekeying.Routes> routes = new HashMap<>();
    Map<TableId, Rekeying> moves = new HashMap<>(moves());
    for (RowChange change : changes) {
      TableId table = change.table();
      TreeId rows = overlay.rows().placement(table).rows();
      Bytes before = batch.get(rows, change.key());
      if (before != null || change.after() != null) {
        batch.write(rows, change.key(), before, change.after());
      }
      if (history.rules() == Rules.FIRST) {
        FirstHolds.note(batch, store, this, change);
        continue;
      }
      Optional<Bytes> held =
          hidden
              .computeIfAbsent(table, _ -> new HiddenKeys(this, table, store, history))
              .note(batch, change, before != null);
      Rekeying move = moves.get(table);
      if (move != null) {
        Rekeying.Routes route =
            routes.computeIfAbsent(
                table, _ -> new Identities(history, store).routes(batch, this, table));
        moves.put(table, move.follow(batch, route, change, held, before != null));
      }
    }
    return withMoves(moves);
  }

  /** Moves a slice of the hidden keys that have to, if any are left. */
  public Branch moveKeys(Batch batch, Store store, History history) {
    Map<TableId, Rekeying> moves = new HashMap<>(moves());
    for (Table table : schema().tables()) {
      Rekeying move = moves.get(table.id());
      if (move != null && !move.isDone()) {
        Rekeying.Routes routes = new Identities(history, store).routes(batch, this, table.id());
        moves.put(
            table.id(),
            move.step(batch, store, routes, overlay.rows().placement(table.id()).rows()));
        return withMoves(moves);
      }
    }
    return this;
  }
}
