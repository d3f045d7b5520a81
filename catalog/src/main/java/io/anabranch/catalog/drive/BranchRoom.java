package io.anabranch.catalog.drive;

import com.google.common.collect.Sets;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.base.Wire;
import io.anabranch.catalog.state.Branch;
import io.anabranch.catalog.state.CatalogState;
import io.anabranch.catalog.state.Failure;
import io.anabranch.catalog.state.RevertWindow;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.change.TableChange;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.Table;
import io.anabranch.model.schema.TableId;
import io.anabranch.protocol.SwitchPlan;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Refuses what the branch nodes could not hold. Each branch has trees for its own writes to each of
 * its tables on every shard, and a command that is in a shard's log must be applied at every start.
 *
 * <p>A branch is weighed as if it were held, since another's merge can hold it and is not refused
 * for that. A hold keeps every table of the mirror, also those that are newer than the branch.
 *
 * @param heapBytes the least heap that a branch node has for the tables of one shard
 */
public record BranchRoom(long heapBytes) {
  private static final long HEAP_PER_TREE = 1_400;
  private static final long HEAP_PER_HELD_TREE = 1_100;

  /** What a definition takes once it is decoded. All branches that have it share that. */
  private static final long HEAP_PER_ENCODED_BYTE = 6;

  /** Returns why there is no room for another branch. There always is for the first. */
  public Optional<String> refusalOfBranch(CatalogState state) {
    return state.branches().isEmpty()
        ? Optional.empty()
        : refusal(state, heapOf(state.production().current()));
  }

  /** Returns why there is no room for the branches that there are. */
  Optional<String> refusalOfAll(CatalogState state) {
    return state.branches().size() <= 1 ? Optional.empty() : refusal(state, 0);
  }

  /**
   * Throws {@link Stopped} unless the branches can be held after a change of production. That may
   * take a quarter more, so that branches which fill their room stop no ordinary migration.
   */
  void requireForProduction(CatalogState state, SchemaChange change) {
    Schema before = state.production().current();
    if (state.branches().size() <= 1) {
      return;
    }
    Schema after = change.applyTo(before);
    if (holdOf(after) > holdOf(before)) {
      refusal(state, after, 0, heapBytes + heapBytes / 4)
          .ifPresent(reason -> {
            throw new Stopped(
                Failure.of(new SqlException(SqlState.PROGRAM_LIMIT_EXCEEDED, reason)));
          });
    }
  }

  /** Throws unless there is room for what a branch gains by its next base and edits. */
  void require(CatalogState state, Branch.Definition now, SwitchPlan.Anchor next) {
    // 0.4.0 admitted edits beyond this limit, and their branches still take other DDL.
    if (Repetitions.addsAny(now.edits(), next.edits())) {
      Repetitions.requireRoom(next.edits(), heapBytes);
    }
    if (state.branches().size() <= 1) {
      return;
    }
    requireRoomInCatalog(state, encodedBytes(next.edits()) - encodedBytes(now.edits()));
    long growth = growthBy(next.edits()) - growthBy(now.edits());
    if (next.productionVersion() != now.baseVersion()) {
      long hold = holdOf(state.production().current()) + keptForReverts(state);
      growth +=
          heapOf(state.production().at(next.productionVersion()), hold)
              - heapOf(state.production().at(now.baseVersion()), hold);
    }
    if (growth > 0) {
      refusal(state, growth)
          .ifPresent(reason -> {
            throw new SqlException(SqlState.PROGRAM_LIMIT_EXCEEDED, reason);
          });
    }
  }

  /** The catalog holds all branches' edits too, however large the branch nodes are. */
  private static void requireRoomInCatalog(CatalogState state, long growth) {
    long bytes =
        state.branches().values().stream()
            .mapToLong(branch -> encodedBytes(branch.definition().edits()))
            .sum();
    if (growth > 0
        && SchemaLimit.HEAP_PER_CHANGE_BYTE * (bytes + growth)
            > Runtime.getRuntime().maxMemory() / 4) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "the catalog has no room for more edits of branches; drop a branch, or give the catalog more memory");
    }
  }

  private Optional<String> refusal(CatalogState state, long growth) {
    return refusal(state, state.production().current(), growth, heapBytes);
  }

  private static Optional<String> refusal(
      CatalogState state, Schema mirror, long growth, long room) {
    long hold = holdOf(mirror) + keptForReverts(state);
    Set<Table> shared = Sets.newIdentityHashSet();
    shared.addAll(mirror.tables());
    Map<Long, Long> bases = new HashMap<>();
    long needed = growth + heapOf(mirror);
    for (Branch branch : state.branches().values()) {
      Branch.Definition definition = branch.definition();
      needed +=
          bases.computeIfAbsent(
              definition.baseVersion(),
              version -> {
                Schema base = state.production().at(version);
                shared.addAll(base.tables());
                return heapOf(base, hold);
              });
      needed += growthBy(definition.edits());
    }
    needed += HEAP_PER_ENCODED_BYTE * shared.stream().mapToLong(BranchRoom::encodedBytes).sum();
    return needed <= room
        ? Optional.empty()
        : Optional.of(
            ("the branches' tables would take %d MB of heap on each shard, and the smallest branch node has %d MB for them;"
                    + " drop a branch, or give the branch nodes more memory")
                .formatted(Math.ceilDiv(needed, 1 << 20), room >> 20));
  }

  /** The mirror keeps what a merge has dropped, and a revert brings it back without asking. */
  private static long keptForReverts(CatalogState state) {
    Map<TableId, Long> shown = new HashMap<>();
    long kept = 0;
    for (RevertWindow window : state.windows().values()) {
      if (window.isSwapped()) {
        if (shown.isEmpty()) {
          state.production().current().tables().forEach(t -> shown.put(t.id(), holdOf(t)));
        }
        for (TableChange change : window.kept().change().tables()) {
          if (change instanceof TableChange.Altered altered) {
            kept += Math.max(0, holdOf(altered.before()) - shown.getOrDefault(altered.id(), 0L));
          }
        }
      }
    }
    return kept;
  }

  private static long growthBy(SchemaChange edits) {
    var others =
        new SchemaChange(
            List.of(), null, edits.types(), edits.comments(), null, null, edits.definitions());
    return edits.tables().stream().mapToLong(BranchRoom::growthBy).sum()
        + HEAP_PER_ENCODED_BYTE * (encodedBytes(others) + Repetitions.bytesOf(edits));
  }

  private static long growthBy(TableChange edit) {
    long definition = HEAP_PER_ENCODED_BYTE * Wire.encode(TableChange.class, edit).length();
    return switch (edit) {
      case TableChange.Created(Table after) -> definition + heapOf(after) + fillsOf(after);
      // The mirror or an older base has this definition.
      case TableChange.Dropped(Table before) -> -heapOf(before);
      case TableChange.Altered altered ->
          definition
              + heapOf(altered.after())
              - heapOf(altered.before())
              + copyOf(altered)
              + Math.max(0, fillsOf(altered.after()) - fillsOf(altered.before()));
    };
  }

  /** The edits have a new column's constants twice more, to say how it was filled. */
  private static long fillsOf(Table table) {
    return 2 * HEAP_PER_ENCODED_BYTE * SchemaLimit.longConstantBytes(table);
  }

  /** Production's rows may need a copy in the branch's layout, its indexes and a guard for each. */
  private static long copyOf(TableChange.Altered edit) {
    Table table = edit.after();
    return HEAP_PER_TREE * (2 + table.indexes().size() + table.checks().size());
  }

  /** Weighs a branch without edits, while a hold of the mirror's tables takes that much. */
  private static long heapOf(Schema base, long hold) {
    return heapOf(base) + Math.max(0, hold - holdOf(base));
  }

  private static long holdOf(Schema schema) {
    return schema.tables().stream().mapToLong(BranchRoom::holdOf).sum();
  }

  private static long heapOf(Schema schema) {
    return schema.tables().stream().mapToLong(BranchRoom::heapOf).sum();
  }

  /** One tree has the own rows, and one the keys of the rows that they replace. */
  private static long heapOf(Table table) {
    return HEAP_PER_TREE * (2 + table.indexes().size()) + holdOf(table);
  }

  /** A hold keeps production's rows and indexes, the definition, and each tree's long enums. */
  private static long holdOf(Table table) {
    return HEAP_PER_HELD_TREE * (1 + table.indexes().size())
        + Wire.bodyLength(Table.class, table)
        + SchemaLimit.enumBytesOfTrees(table);
  }

  private static long encodedBytes(Table table) {
    return Wire.encode(Table.class, table).length();
  }

  private static long encodedBytes(SchemaChange edits) {
    return Wire.encode(SchemaChange.class, edits).length();
  }
}
