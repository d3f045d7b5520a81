package io.anabranch.branching.legacy;

import io.anabranch.base.Bytes;
import io.anabranch.branching.branch.Base;
import io.anabranch.branching.branch.Branch;
import io.anabranch.branching.branch.ChangeContext;
import io.anabranch.branching.branch.History;
import io.anabranch.branching.branch.Hold;
import io.anabranch.branching.branch.Overlay;
import io.anabranch.branching.branch.Rules;
import io.anabranch.branching.placement.Tables;
import io.anabranch.model.row.RowChange;
import io.anabranch.model.schema.Table;
import io.anabranch.model.schema.TableId;
import io.anabranch.store.Batch;
import io.anabranch.store.Store;
import io.anabranch.store.TreeId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** What the old rules add to one change of a branch. Under today's rules, it does nothing. */
public final class OldRules {
  private final ChangeContext context;
  private final Branch original;
  private final Predicate<TableId> committing;
  private final Identities identities;
  private final boolean keysMove;

  /**
   * Begins a change.
   *
   * @param committing whether the log has a commit under way in one of the branch's tables
   */
  public OldRules(ChangeContext context, Branch original, Predicate<TableId> committing) {
    this.context = context;
    this.original = original;
    this.committing = committing;
    identities = new Identities(context.history(), context.store());
    keysMove = context.rules() == Rules.PRODUCTION_KEYS;
  }

  /** Applies a commit made on a branch, which may give a move of its keys more work. */
  public static Branch write(
      Batch batch, Store store, Branch branch, List<RowChange> changes, History history) {
    Map<TableId, NotedKeys> hidden = new HashMap<>();
    Map<TableId, Rekeying.Routes> routes = new HashMap<>();
    Map<TableId, Rekeying> moves = new HashMap<>(OldBranch.moves(branch));
    for (RowChange change : changes) {
      TableId table = change.table();
      boolean wasOwn = branch.overlay().writeRow(batch, change);
      if (history.rules() == Rules.FIRST) {
        FirstHolds.note(batch, store, branch, change);
        continue;
      }
      Optional<Bytes> held =
          hidden
              .computeIfAbsent(table, _ -> new NotedKeys(branch, table, store, history))
              .note(batch, change, wasOwn);
      Rekeying move = moves.get(table);
      if (move != null) {
        Rekeying.Routes route =
            routes.computeIfAbsent(
                table, _ -> new Identities(history, store).routes(batch, branch, table));
        moves.put(table, move.follow(batch, route, change, held, wasOwn));
      }
    }
    return OldBranch.withMoves(branch, moves);
  }

  /** Moves a slice of the hidden keys that have to, and returns nothing if none are left. */
  public static Optional<Branch> moveKeys(
      Batch batch, Store store, Branch branch, History history) {
    if (branch.pending() != null && branch.pending().base() == null) {
      return Optional.empty();
    }
    Map<TableId, Rekeying> moves = new HashMap<>(OldBranch.moves(branch));
    for (Table table : branch.schema().tables()) {
      Rekeying move = moves.get(table.id());
      if (move != null && !move.isDone()) {
        Rekeying.Routes routes = new Identities(history, store).routes(batch, branch, table.id());
        TreeId ownRows = branch.overlay().rows().placement(table.id()).rows();
        moves.put(table.id(), move.step(batch, store, routes, ownRows));
        return Optional.of(OldBranch.withMoves(branch, moves));
      }
    }
    return Optional.empty();
  }

  public static List<TreeId> treesOfMoves(Branch branch) {
    return OldBranch.moves(branch).values().stream()
        .flatMap(move -> move.trees().stream())
        .toList();
  }

  /** Returns whether a branch's hold lasts only until its keys have moved. */
  public static boolean isHeldForKeys(Branch branch) {
    return branch.hold() != null && branch.hold().moves() != null;
  }

  /** Notes the mirror's tables as they are stored, where this change is a swap of production's. */
  public void swapsFrom(Tables mirror) {
    identities.swapsFrom(mirror);
  }

  /** Returns whether the hidden keys cannot move to these rows within this command. */
  public boolean keysMustWait(Base next) {
    return keysMove
        && (identities.movesInSlices(original, next)
            || (original.base().productionVersion() != next.productionVersion()
                && identities.rekeyedBy(original, next).stream().anyMatch(committing)));
  }

  /** Returns a hold that begins at production's swap to these rows. */
  public Hold atSwap(Hold hold, Base next) {
    return keysMove
        ? OldBranch.with(
            hold,
            hold.moves(),
            new Swap(next.productionVersion(), identities.rekeyedBy(original, next)))
        : hold;
  }

  /** Returns a hold that lasts anyway, so that no keys move for its end. */
  public Hold lasting(Hold hold) {
    return OldBranch.withMoves(hold, Map.of());
  }

  /**
   * Returns what is left of a hold that nothing asks for, and null if it can end.
   *
   * @param whole whether the mirror's trees hold only whole transactions
   */
  public @Nullable Hold untilFed(
      Hold held, Base next, Overlay overlay, boolean switching, boolean whole) {
    // A swap has moved its own keys, and a reset leaves none.
    boolean waits =
        keysMove
            && overlay.rows().equals(original.overlay().rows())
            && (isHeldForKeys(original) || keysMustWait(next));
    if (waits && switching) {
      return lasting(held);
    }
    Map<TableId, Rekeying> moves =
        waits ? identities.planFeeding(context.draft(), original.with(held), next) : Map.of();
    return whole
            && moves.values().stream().allMatch(Rekeying::isDone)
            && moves.keySet().stream().noneMatch(committing)
        ? null
        : OldBranch.withMoves(held, moves);
  }

  /** Moves the hidden keys of the changed branch, and plans those of its pending switch. */
  public Branch finish(Branch changed, Tables mirror) {
    return switch (context.rules()) {
      case FIRST -> FirstHolds.settle(context, original, changed, carriedByRows()::add);
      case PRODUCTION_KEYS -> {
        Branch.Pending pending = changed.pending();
        Branch next = changed.with(identities.settle(context.batch(), original, changed), pending);
        yield pending == null
            ? next
            : next.with(next.overlay(), identities.plan(context.draft(), next, pending, mirror));
      }
      case BRANCH_KEYS -> {
        new KeyConversion(context, original, carriedByRows()::add).endOldSwitch(changed);
        yield changed;
      }
    };
  }

  /** Returns the trees of hidden keys that {@link #finish} translated by production's rows. */
  public Set<TreeId> carriedByRows() {
    return identities.carriedByRows();
  }
}
