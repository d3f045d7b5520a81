package io.anabranch.branching.mirror;

import com.google.common.collect.Sets;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.branching.branch.Branch;
import io.anabranch.branching.branch.Hold;
import io.anabranch.model.schema.TableId;
import io.anabranch.protocol.BranchRequests;
import io.anabranch.protocol.sql.LostMirror;
import io.anabranch.shard.role.BuildQuorum;
import io.anabranch.store.FreezeId;
import io.anabranch.store.TreeId;
import java.util.Collections;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What this store lacks because it adopted a seed of which no copy was left. Such a store applies
 * the log to an empty mirror, which keeps the own writes, the schemas and P, until the next seed
 * brings the rows back. Unlike the rest of the state, this may differ between replicas, so it
 * decides what is answered and never what a command does to that state.
 *
 * @param since while the mirror is empty, the first id that was given out after it was lost
 * @param freezes those that were made of an empty mirror
 * @param byMajority whether a seed was lost that a majority had. While only a first seed was, no
 *     merge changed a key, so a new key means that production had emptied the table.
 * @param hiddenKeys lists of replaced rows that could not be carried over a change of production's
 *     key after such a loss, for lack of the rows that relate the two keys
 * @param tables those that had yet to arrive, if the mirror and the freezes have all the others
 */
public record LostRows(
    @Nullable Long since,
    Set<FreezeId> freezes,
    boolean byMajority,
    Set<TreeId> hiddenKeys,
    @Nullable Set<TableId> tables) {
  static final LostRows NONE = new LostRows(null, Set.of(), false, Set.of(), null);

  public boolean mirror() {
    return since != null;
  }

  /** Returns whether a table is among what is missing, wherever anything is. */
  public boolean includes(TableId table) {
    return tables == null || tables.contains(table);
  }

  /** Returns whether the other tables can be read and written meanwhile. */
  public boolean isOfSomeTables() {
    return tables != null;
  }

  /** Returns whether any of production's rows are missing from what the branch reads. */
  public boolean rowsOf(Branch branch) {
    return mirror() || (branch.hold() != null && freezes.contains(branch.hold().freeze()));
  }

  /** Returns whether they are missing, and will come back without anybody's help. */
  public boolean awaitsRowsOf(Branch branch) {
    return (mirror() && !isOfSomeTables())
        || (rowsOf(branch) && branch.feeding() != BranchRequests.Feeding.NEEDS_REBASE);
  }

  /** Throws unless this store can say which rows a branch shows. */
  public void requireRowsOf(Branch branch) {
    if (awaitsRowsOf(branch)) {
      throw LostMirror.error();
    }
    if (rowsOf(branch)) {
      throw new SqlException(
          SqlState.CANNOT_CONNECT_NOW,
          isOfSomeTables()
              ? "the branch's old rows of some tables had not been copied when production ceased to have them; rebase the branch"
              : "the only copy of the branch's old rows on one shard was lost; rebase the branch");
    }
    requireHiddenKeysOf(branch);
  }

  /** Throws unless this store can say which rows a branch shows in a table. */
  public void requireRowsOf(Branch branch, TableId table) {
    if (includes(table)) {
      requireRowsOf(branch);
    }
    requireHiddenKeysOf(branch);
  }

  private void requireHiddenKeysOf(Branch branch) {
    if (hiddenKeysOf(branch)) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "production changed a primary key while most of a branch shard's disks were lost, so"
              + " the rows that this branch replaced cannot be found; reset the branch");
    }
  }

  public boolean hiddenKeysOf(Branch branch) {
    return !hiddenKeys.isEmpty()
        && !Collections.disjoint(hiddenKeys, branch.overlay().hidden().values());
  }

  /** Returns what is lost once another seed is adopted, with its rows or without. */
  LostRows afterAdoption(
      Stream<Branch> branches, boolean withRows, BuildQuorum quorum, long nextId) {
    Set<FreezeId> empty = new HashSet<>();
    branches
        .map(Branch::hold)
        .filter(Objects::nonNull)
        .map(Hold::freeze)
        .filter(freeze -> freezes.contains(freeze) || (since != null && freeze.value() >= since))
        .forEach(empty::add);
    return new LostRows(
        withRows ? null : nextId,
        empty,
        byMajority || (!withRows && quorum == BuildQuorum.MAJORITY),
        hiddenKeys,
        withRows && !empty.isEmpty() ? tables : null);
  }

  /** Takes the tables that the mirror lacks, or null if it is to count as empty. */
  LostRows withMirrorSince(long id, @Nullable Set<TableId> lacking) {
    return new LostRows(id, freezes, byMajority, hiddenKeys, freezes.isEmpty() ? lacking : null);
  }

  LostRows withHiddenKeys(TreeId tree) {
    return new LostRows(
        since, freezes, byMajority, Set.copyOf(Sets.union(hiddenKeys, Set.of(tree))), tables);
  }
}
