package io.anabranch.shard.state;

import io.anabranch.base.Bytes;
import io.anabranch.model.row.RowChange;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.ShardRequests;
import io.anabranch.protocol.ShardRequests.Notice;
import io.anabranch.protocol.SwitchPlan;
import io.anabranch.protocol.SwitchRequests.Outcome;
import io.anabranch.protocol.sql.Reply;
import io.anabranch.protocol.sql.TransactionId;
import io.anabranch.store.TreeId;
import java.util.List;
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
   * Commits a transaction's changes here, and records its outcome. With other participants, it is
   * also the decision that they commit.
   *
   * @param reply what to tell a gateway that repeats an autocommit statement
   */
  record Commit(
      TransactionId transaction,
      DatabaseId database,
      List<RowChange> changes,
      @Nullable Reply reply,
      List<Integer> others,
      long epochMillis)
      implements Transactional {}

  /** Promises to commit if the deciding shard does. */
  record Prepare(TransactionId transaction, Prepared prepared) implements Transactional {}

  /** Replaces or erases the copy of an open transaction. Its commit or prepare erases it too. */
  record Save(TransactionId transaction, @Nullable SavedTransaction saved)
      implements Transactional {}

  /** Commits or aborts a prepared transaction, as the deciding shard said. */
  record Conclude(TransactionId transaction, boolean commit, long epochMillis)
      implements Transactional {}

  /** Drops decisions that every participant has applied, and outcomes older than the time. */
  record Forget(List<TransactionId> decisions, long outcomesBeforeEpochMillis)
      implements Transactional {}

  /** Logs a cut's marker, unless a later cut's is logged. */
  record Mark(long cutId, boolean valid, long epochMillis) implements ShardCommand {}

  /** Advances a counter. */
  record Lease(ShardRequests.Lease lease) implements ShardCommand {}

  /** Replaces the notice with a later one. */
  record Post(Notice notice) implements ShardCommand {}

  /** Deletes what is kept for a database that its role has dropped. */
  record Purge(DatabaseId database) implements ShardCommand {}

  /** Has each replica note its trees' digests at this place in the log. */
  record Digest(List<TreeId> trees) implements ShardCommand {}

  /** A command of the role's own. */
  record ForRole(Bytes command) implements ShardCommand {}

  /** Starts the shadows. */
  record Begin(DatabaseId database, long switchId, SwitchPlan plan, long epochMillis)
      implements Switching {}

  /** This shard's vote: from here on it can always swap. */
  record Arm(DatabaseId database, long switchId, long attempt, long rows) implements Switching {}

  /** Fills an attempt's decision record, if it is empty. */
  record Decide(DatabaseId database, long switchId, long attempt, Outcome proposed)
      implements Switching {}

  /** Ends an attempt that was decided ABORT. */
  record Disarm(DatabaseId database, long switchId, long attempt, long longestBlockMicros)
      implements Switching {}

  /** Carries out an attempt that was decided COMMIT. */
  record Swap(
      DatabaseId database, long switchId, long attempt, long longestBlockMicros, long epochMillis)
      implements Switching {}

  /** Ends a switch that is not decided COMMIT. */
  record Cancel(DatabaseId database, long switchId, long epochMillis) implements Switching {}
}
