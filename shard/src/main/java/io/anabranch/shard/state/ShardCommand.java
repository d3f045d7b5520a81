package io.anabranch.shard.state;

import io.anabranch.base.Bytes;
import io.anabranch.base.WireTag;
import io.anabranch.model.row.RowChange;
import io.anabranch.model.schema.TableId;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.ShardRequests;
import io.anabranch.protocol.ShardRequests.Notice;
import io.anabranch.protocol.SwitchPlan;
import io.anabranch.protocol.SwitchRequests.Outcome;
import io.anabranch.protocol.sql.Reply;
import io.anabranch.protocol.sql.TransactionId;
import io.anabranch.shard.staging.StagedWrites;
import io.anabranch.store.PackedEntries;
import io.anabranch.store.TreeId;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** An entry of a shard's replicated log. Times are the leader's, so that replicas agree on them. */
public sealed interface ShardCommand {
  /** A step of a transaction. It never changes a schema, so many may share a batch. */
  sealed interface Transactional extends ShardCommand {}

  /** A step of a schema switch. */
  sealed interface Switching extends ShardCommand {
    DatabaseId database();

    long switchId();
  }

  /**
   * Commits a transaction's changes here, or else what it has staged, and records its outcome. With
   * other shards, it is the last of their votes.
   *
   * @param reply what to tell a gateway that repeats an autocommit statement
   */
  @WireTag(0x63a623)
  record Commit(
      TransactionId transaction,
      DatabaseId database,
      List<RowChange> changes,
      @Nullable Reply reply,
      List<Integer> others,
      long epochMillis)
      implements Transactional {}

  /** Votes to commit, if all of the transaction's other shards do. */
  @WireTag(0x3b10c8)
  record Prepare(TransactionId transaction, Prepared prepared) implements Transactional {}

  /** Adds a piece to what a large transaction has staged, or undoes some of it, or drops it all. */
  @WireTag(0x5a17c3)
  record Stage(TransactionId transaction, @Nullable StagedWrites staged, PackedEntries entries)
      implements Transactional {}

  /** Moves the next rows of a large transaction that has committed into their tables. */
  @WireTag(0xd4e2b9)
  record Drain(TransactionId transaction, int mostRows, long mostBytes, long epochMillis)
      implements ShardCommand {}

  /** Replaces or erases the copy of an open transaction. Its commit or prepare erases it too. */
  @WireTag(0xb69494)
  record Save(TransactionId transaction, @Nullable SavedTransaction saved)
      implements Transactional {}

  /**
   * Commits or aborts a prepared transaction, whose outcome is certain.
   *
   * @param stamp the stamp of the commit; null in entries from before there were stamps
   * @param votes null unless the outcome rests on other shards' logs
   */
  @WireTag(0x8b2d04)
  record Conclude(
      TransactionId transaction,
      boolean commit,
      long epochMillis,
      @Nullable Long stamp,
      @Nullable Votes votes)
      implements Transactional {}

  /** Where the other shards have logged their votes, and which shard and term concludes. */
  record Votes(Map<Integer, io.anabranch.net.Mark> others, int shard, long term) {}

  /** Notes how far other shards' logs must reach for what follows in this one to be right. */
  @WireTag(0x41d7a1)
  record Witness(DatabaseId database, Map<Integer, io.anabranch.net.Mark> marks)
      implements Transactional {}

  /** Notes what a comparison with another shard has shown. */
  @WireTag(0x41d7a2)
  record Compared(int shard, SharedHistory.Comparison found) implements Transactional {}

  /** Forgets what another shard has lost, on the operator's word. */
  @WireTag(0x41d7a3)
  record Waive(int shard, List<DatabaseId> databases) implements Transactional {}

  /**
   * Raises the shard's stamp, which is that of every commit that is decided here until the next
   * rise. It must be the first of its batch, since it keeps the store's rows as a version.
   */
  @WireTag(0x5741a0)
  record Advance(long stamp) implements Transactional {}

  /**
   * From here on the role hears the origin of each change. Every replica computes the change log's
   * checksums, so all must start at one entry, also one that replays an older release's.
   */
  @WireTag(0x5741b7)
  record LogOrigins() implements Transactional {}

  /** Drops decisions that no shard will ask for, and outcomes older than the time. */
  @WireTag(0x07f234)
  record Forget(List<TransactionId> decisions, long outcomesBeforeEpochMillis)
      implements Transactional {}

  /** Logs a cut's marker, unless a later cut's is logged. */
  @WireTag(0x173f79)
  record Mark(long cutId, boolean valid, long epochMillis) implements ShardCommand {}

  /** Advances a counter. */
  @WireTag(0xbb3221)
  record Lease(ShardRequests.Lease lease) implements ShardCommand {}

  /**
   * Takes other shards' values for the counters that are lower here.
   *
   * @param comparedInTerm the term whose wait for the other shards' counters has ended, or 0
   */
  @WireTag(0x5c07e1)
  record RaiseCounters(Map<ShardState.CounterKey, Long> values, long comparedInTerm)
      implements ShardCommand {}

  /**
   * Changes a table's {@link ShardState#keyMark key mark}, or gives it its first.
   *
   * @param saves whether it instead keeps the mark, and has backups hold that until it changes
   */
  @WireTag(0x6b3d01)
  record MarkKeys(TableId table, long epochMillis, boolean saves) implements Transactional {}

  /** Replaces the notice with a later one. */
  @WireTag(0x57b88e)
  record Post(Notice notice) implements ShardCommand {}

  /** Deletes what is kept for a database that its role has dropped. */
  @WireTag(0xc4c624)
  record Purge(DatabaseId database) implements ShardCommand {}

  /** Has each replica note its trees' digests at this place in the log. */
  @WireTag(0x48ee2c)
  record Digest(List<TreeId> trees) implements ShardCommand {}

  /** Says what a majority noted at an earlier entry, for a replica that reaches that one late. */
  @WireTag(0x6d1a48)
  record Agreed(long index, TreeDigests.Digest digest) implements ShardCommand {}

  /** A command of the role's own. */
  @WireTag(0x7a454c)
  record ForRole(Bytes command) implements ShardCommand {}

  /** Starts the shadows. */
  @WireTag(0x2e73e6)
  record Begin(DatabaseId database, long switchId, SwitchPlan plan, long epochMillis)
      implements Switching {}

  /** Stops the building of the shadows, keeping what is built, or starts it again. */
  @WireTag(0x7c52e9)
  record Pause(DatabaseId database, long switchId, boolean paused) implements Switching {}

  /** This shard's vote: from here on it can always swap. */
  @WireTag(0x81c4e4)
  record Arm(DatabaseId database, long switchId, long attempt, long rows) implements Switching {}

  /** Fills an attempt's decision record, if it is empty. */
  @WireTag(0x16fb05)
  record Decide(DatabaseId database, long switchId, long attempt, Outcome proposed)
      implements Switching {}

  /** Ends an attempt that was decided ABORT. */
  @WireTag(0x132e76)
  record Disarm(DatabaseId database, long switchId, long attempt, long longestBlockMicros)
      implements Switching {}

  /**
   * Carries out an attempt that was decided COMMIT.
   *
   * @param sparesTables true from version 6: a new enum counts as a change of no table
   */
  @WireTag(0xdfc94a)
  record Swap(
      DatabaseId database,
      long switchId,
      long attempt,
      long longestBlockMicros,
      long epochMillis,
      @Nullable Boolean sparesTables)
      implements Switching {}

  /** Ends a switch that is not decided COMMIT. */
  @WireTag(0x199883)
  record Cancel(DatabaseId database, long switchId, long epochMillis) implements Switching {}
}
