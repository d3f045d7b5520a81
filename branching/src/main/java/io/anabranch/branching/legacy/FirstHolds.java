package io.anabranch.branching.legacy;

import io.anabranch.branching.branch.Base;
import io.anabranch.branching.branch.BaseTable;
import io.anabranch.branching.branch.Branch;
import io.anabranch.branching.branch.ChangeContext;
import io.anabranch.branching.branch.History;
import io.anabranch.branching.branch.Span;
import io.anabranch.model.change.RowMapping;
import io.anabranch.model.row.RowChange;
import io.anabranch.model.schema.TableId;
import io.anabranch.store.Batch;
import io.anabranch.store.Snapshot;
import io.anabranch.store.StoreReader;
import io.anabranch.store.TreeId;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Keeps hidden keys by {@link Rules#FIRST}, for entries that an earlier release logged. There they
 * are always the keys of the production rows that the branch reads.
 */
final class FirstHolds {
  private FirstHolds() {}

  /** Hides every production row that has a written key. */
  static void note(Batch batch, StoreReader store, Branch branch, RowChange change) {
    BaseTable base = branch.base().tables().get(change.table());
    if (base != null) {
      HoldTree hidden = OldBranch.holds(branch, change.table());
      base.sourceKeys(change.key(), branch.baseTrees(store))
          .forEach(key -> hidden.hide(batch, key, HoldNote.WRITTEN));
    }
  }

  /**
   * Returns a changed branch without identities, and moves its hidden keys to production's.
   *
   * @param carried is told of each tree whose keys were moved
   */
  static Branch settle(
      ChangeContext context, Branch before, Branch after, Consumer<TreeId> carried) {
    newKeys(context.history(), before.base(), after.base())
        .forEach((table, rows) -> {
          TreeId hidden = before.overlay().hidden(table);
          if (hidden.equals(after.overlay().hidden().get(table))) {
            carried.accept(hidden);
            try (Snapshot unchanged = context.store().snapshot()) {
              new KeyMover(before, table, unchanged, new KeyChange(rows, null))
                  .rewrite(context.batch());
            }
          }
        });
    Branch.Pending pending = after.pending();
    if (pending != null) {
      Base base = pending.isRefused() ? null : pending.base();
      pending =
          new Branch.Pending(
              pending.change(),
              pending.anchor(),
              pending.overlay().withIdentities(null),
              base,
              pending.live(),
              base == null ? Map.of() : newKeys(context.history(), after.base(), base),
              pending.defersBuild(),
              null,
              null,
              null);
    }
    return after.with(after.overlay().withIdentities(null), pending);
  }

  /** Returns the mappings of the tables whose keys production changed between two bases. */
  private static Map<TableId, RowMapping> newKeys(History history, Base before, Base after) {
    Map<TableId, RowMapping> mappings = new HashMap<>();
    if (before.productionVersion() < after.productionVersion()) {
      Span span = history.span(before.productionVersion(), after.productionVersion());
      before
          .tables()
          .forEach((table, rows) ->
              span.net(table)
                  .filter(net -> !net.keepsKey())
                  .ifPresent(net -> mappings.put(table, net.reading(rows.source().layout()))));
    }
    return mappings;
  }
}
