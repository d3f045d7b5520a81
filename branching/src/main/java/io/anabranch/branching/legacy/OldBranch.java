package io.anabranch.branching.legacy;

import io.anabranch.branching.branch.BaseTable;
import io.anabranch.branching.branch.Branch;
import io.anabranch.branching.branch.Hold;
import io.anabranch.branching.branch.Overlay;
import io.anabranch.model.schema.TableId;
import io.anabranch.store.FreezeId;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Reads and writes the fields of a branch that only the old rules use. */
final class OldBranch {
  private OldBranch() {}

  static HoldTree holds(Branch branch, TableId table) {
    return new HoldTree(branch.overlay().hidden(table), freeze(branch));
  }

  static @Nullable FreezeId freeze(Branch branch) {
    return branch.hold() == null ? null : branch.hold().freeze();
  }

  /** Returns what a table's hidden keys are. 0.2.0 stored no identities, since it had only one. */
  static RowIdentity identity(Branch branch, TableId table) {
    Map<TableId, RowIdentity> identities = branch.overlay().identities();
    if (identities != null) {
      return identities.getOrDefault(table, RowIdentity.SHARED_KEY);
    }
    BaseTable base = branch.base().tables().get(table);
    return base == null || base.keepsKey() ? RowIdentity.SHARED_KEY : RowIdentity.SOURCE_KEY;
  }

  /** Returns the version of production's schema whose key a table's hidden keys are. */
  static long identityVersion(Branch branch, TableId table) {
    return branch.overlay().identities() == null && branch.base().tables().containsKey(table)
        ? branch.base().productionVersion()
        : Objects.requireNonNullElse(
            identity(branch, table).version(), branch.anchor().productionVersion());
  }

  static Map<TableId, Rekeying> moves(Branch.Pending pending) {
    return Objects.requireNonNullElse(pending.keyMoves(), Map.of());
  }

  /** Returns the keys that are moving: for its switch, or else for the end of its hold. */
  static Map<TableId, Rekeying> moves(Branch branch) {
    if (branch.pending() != null) {
      return moves(branch.pending());
    }
    Hold hold = branch.hold();
    return hold == null || hold.moves() == null ? Map.of() : hold.moves();
  }

  static Branch withMoves(Branch branch, Map<TableId, Rekeying> moves) {
    if (moves.equals(moves(branch))) {
      return branch;
    }
    Branch.Pending pending = branch.pending();
    return pending != null
        ? branch.with(
            branch.overlay(), with(pending, pending.overlay(), pending.keyChanges(), moves))
        : branch.with(withMoves(Objects.requireNonNull(branch.hold()), moves));
  }

  static Hold withMoves(Hold hold, Map<TableId, Rekeying> moves) {
    return with(hold, moves.isEmpty() ? null : moves, hold.swap());
  }

  static Hold with(Hold hold, @Nullable Map<TableId, Rekeying> moves, @Nullable Swap swap) {
    return new Hold(
        hold.freeze(),
        hold.at(),
        hold.mirror(),
        hold.frozen(),
        hold.base(),
        moves,
        swap,
        hold.past());
  }

  static Branch.Pending with(
      Branch.Pending pending,
      Overlay overlay,
      @Nullable Map<TableId, KeyChange> changes,
      @Nullable Map<TableId, Rekeying> moves) {
    return new Branch.Pending(
        pending.change(),
        pending.anchor(),
        overlay,
        pending.base(),
        pending.live(),
        Map.of(),
        pending.defersBuild(),
        changes,
        pending.refused(),
        moves);
  }

  static Overlay with(Overlay overlay, Map<TableId, RowIdentity> identities) {
    Map<TableId, RowIdentity> unusual = new HashMap<>(identities);
    unusual.values().removeIf(RowIdentity.SHARED_KEY::equals);
    return overlay.withIdentities(unusual);
  }
}
