package io.anabranch.branching.branch;

import io.anabranch.base.Bytes;
import io.anabranch.model.schema.TableId;
import io.anabranch.shard.role.Database;
import io.anabranch.shard.role.FedRows;
import io.anabranch.shard.role.ForwardingDatabase;
import io.anabranch.shard.role.TableReader;
import io.anabranch.shard.txn.FeedDeletes;
import io.anabranch.shard.txn.FeedDeletes.Answer;
import io.anabranch.store.Snapshot;
import io.anabranch.store.StoreReader;
import java.util.Objects;
import java.util.function.Supplier;

/**
 * Tells whether production's rows that a statement found in a snapshot still have their keys on the
 * branch.
 */
public final class FollowedRows implements FedRows {
  /** A branch, and where it and the mirror stand in production's log. */
  public record Moment(Branch branch, StoreReader store, long mirrorPosition) {
    long position() {
      return branch.hold() == null ? mirrorPosition : branch.hold().at().position();
    }
  }

  private final TableId table;
  private final Snapshot snapshot;
  private final long foundAt;
  private final BaseTable baseThen;
  private final TableReader shownThen;
  private final OverlaidReader then;
  private final Supplier<Moment> present;
  private final FeedDeletes deletes;

  /** Takes over the snapshot. The table must be one that has rows of production. */
  public FollowedRows(
      Database database,
      TableId table,
      Snapshot snapshot,
      long mirrorPosition,
      Supplier<Moment> present,
      FeedDeletes deletes) {
    Branch branch = branchOf(database);
    this.table = table;
    this.snapshot = snapshot;
    this.present = present;
    this.deletes = deletes;
    foundAt = new Moment(branch, snapshot, mirrorPosition).position();
    baseThen = Objects.requireNonNull(branch.base().tables().get(table));
    shownThen = database.table(table, snapshot);
    then = new OverlaidReader(branch, table, baseThen, snapshot);
    deletes.keepAfter(foundAt);
  }

  /** Returns whether the feed writes a table of a branch. */
  public static boolean isFed(Database database, TableId table) {
    Branch branch = branchOf(database);
    return branch.base().tables().containsKey(table)
        && !branch.overlay().pinned().containsKey(table);
  }

  private static Branch branchOf(Database database) {
    return database instanceof ForwardingDatabase outer
        ? branchOf(outer.below())
        : ((BranchDatabase) database).branch();
  }

  @Override
  public boolean wasFed(Bytes key) {
    return shownThen.isFed(key);
  }

  @Override
  public Fate fate(Bytes key) {
    Moment now = present.get();
    BaseTable base = now.branch().base().tables().get(table);
    if (base != null && now.position() == foundAt) {
      return Fate.UNTOUCHED;
    }
    // Production's keys may mean other rows in another tree.
    if (base == null || !base.sourceRows().equals(baseThen.sourceRows())) {
      return Fate.UNKNOWN;
    }
    Bytes source = then.sourceKey(key);
    if (source == null) {
      return Fate.UNKNOWN;
    }
    Answer deleted = deleted(source, now);
    boolean sharesKey = baseThen.keepsKey() && base.keepsKey();
    if (sharesKey && deleted == Answer.NO) {
      return Fate.UNTOUCHED;
    }
    var rows = new OverlaidReader(now.branch(), table, base, now.store());
    Bytes row = rows.sourceRow(source);
    boolean hasLeft = !source.equals(rows.sourceKey(key));
    if (row == null || deleted == Answer.YES || hasLeft) {
      // The branch's version outlives production's. And a row whose key in production has changed
      // may be the same row by the branch's key.
      return !rows.showsProductionAt(key) || (hasLeft && rows.get(key) != null)
          ? Fate.UNKNOWN
          : Fate.GONE;
    }
    return deleted == Answer.FORGOTTEN && !row.equals(then.sourceRow(source))
        ? Fate.UNKNOWN
        : Fate.UNTOUCHED;
  }

  private Answer deleted(Bytes source, Moment now) {
    if (now.position() == foundAt) {
      return Answer.NO;
    }
    Answer answer = deletes.deletedAfter(foundAt, table, source);
    // A branch that is held may not have come to the delete.
    return answer == Answer.YES && now.position() != now.mirrorPosition()
        ? Answer.FORGOTTEN
        : answer;
  }

  @Override
  public void close() {
    deletes.release(foundAt);
    snapshot.close();
  }
}
