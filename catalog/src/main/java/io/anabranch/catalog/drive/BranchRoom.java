package io.anabranch.catalog.drive;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.catalog.state.Branch;
import io.anabranch.catalog.state.CatalogState;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.change.TableChange;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.Table;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * Refuses what the branch nodes could not hold. Each branch has trees for its own writes to each of
 * its tables on every shard, and a command that is in a shard's log must be applied at every start.
 *
 * @param heapBytes the least heap that a branch node has for the tables of one shard
 */
public record BranchRoom(long heapBytes) {
  private static final long HEAP_PER_TREE = 1_300;
  private static final long HEAP_PER_COLUMN = 150;

  /** Returns why there is no room for another branch. There always is for the first. */
  public Optional<String> refusalOfBranch(CatalogState state) {
    return state.branches().isEmpty()
        ? Optional.empty()
        : refusal(state, heapOf(state.production().current()));
  }

  /** Throws unless there is room for what a change adds to a branch. */
  void require(CatalogState state, SchemaChange change) {
    long growth = growthBy(change);
    if (growth > 0 && state.branches().size() > 1) {
      refusal(state, growth)
          .ifPresent(reason -> {
            throw new SqlException(SqlState.PROGRAM_LIMIT_EXCEEDED, reason);
          });
    }
  }

  private Optional<String> refusal(CatalogState state, long growth) {
    Map<Long, Long> bases = new HashMap<>();
    long needed = growth + heapOf(state.production().current());
    for (Branch branch : state.branches().values()) {
      Branch.Definition definition = branch.definition();
      needed +=
          bases.computeIfAbsent(
              definition.baseVersion(), base -> heapOf(state.production().at(base)));
      needed += growthBy(definition.edits());
    }
    return needed <= heapBytes
        ? Optional.empty()
        : Optional.of(
            ("the branches' tables would take %d MB of heap on each shard, and the smallest branch node has %d MB for them;"
                    + " drop a branch, or give the branch nodes more memory")
                .formatted(Math.ceilDiv(needed, 1 << 20), heapBytes >> 20));
  }

  private static long growthBy(SchemaChange change) {
    return change.tables().stream()
        .mapToLong(table ->
            switch (table) {
              case TableChange.Created(Table after) -> heapOf(after);
              case TableChange.Dropped(Table before) -> -heapOf(before);
              case TableChange.Altered altered ->
                  heapOf(altered.after()) - heapOf(altered.before());
            })
        .sum();
  }

  private static long heapOf(Schema schema) {
    return schema.tables().stream().mapToLong(BranchRoom::heapOf).sum();
  }

  /** One tree has the own rows, and one the keys of the rows that they replace. */
  private static long heapOf(Table table) {
    return HEAP_PER_TREE * (2 + table.indexes().size()) + HEAP_PER_COLUMN * table.columns().size();
  }
}
