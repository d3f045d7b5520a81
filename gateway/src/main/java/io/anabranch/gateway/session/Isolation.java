package io.anabranch.gateway.session;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.schema.Schema;
import io.anabranch.protocol.client.ReadPoint;
import io.anabranch.protocol.client.ReadTrees;
import io.anabranch.protocol.client.ShardSession;
import io.anabranch.protocol.client.ShardSession.Snapshot;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Which commits a session's statements see. At READ COMMITTED each statement has an instant of its
 * own. At REPEATABLE READ the first one takes a snapshot of every shard and of the schema, which
 * serves until the transaction ends.
 */
public final class Isolation {
  static final String READ_COMMITTED = "read committed";
  static final String REPEATABLE_READ = "repeatable read";

  private final Session session;
  private final ShardSession shards;
  private boolean queried;
  private @Nullable Snapshot snapshot;

  Isolation(Session session, ShardSession shards) {
    this.session = session;
    this.shards = shards;
  }

  /**
   * Notes that a query or a write starts.
   *
   * @param alone whether it is all of its transaction, and so needs no snapshot beyond its own
   */
  public void statementStarts(boolean alone) {
    queried = true;
    if (!alone && snapshot == null && isRepeatable()) {
      snapshot = DumpSnapshots.take(session, () -> IndexWait.around(session, shards::snapshot));
    }
  }

  /** Returns the point that the whole transaction reads at, if it has one. */
  public @Nullable ReadPoint transactionPoint() {
    return snapshot == null ? null : snapshot.point();
  }

  /** Returns the schema that the transaction is held to, if it has a snapshot. */
  public @Nullable Schema transactionSchema() {
    return snapshot == null ? null : snapshot.schema();
  }

  /** Returns a point for the several reads of one statement, which the caller must close. */
  public ReadPoint readPoint(
      long schemaVersion, Set<Integer> needed, boolean mayReadAny, ReadTrees trees, boolean locks) {
    return locks
        ? shards.pointToLockAt(schemaVersion, needed, mayReadAny, trees)
        : shards.readPoint(schemaVersion, needed, mayReadAny, trees);
  }

  /** Makes sure that no later read as of the point can find another schema. */
  public void requireSchema(ReadPoint point, long schemaVersion) {
    shards.requireSchema(point, schemaVersion);
  }

  /** Refuses a command that works on the newest state, unless it is all of its transaction. */
  public void requireNoSnapshot(String command, boolean alone) {
    if (!alone && isRepeatable()) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          command + " is not supported in a transaction at REPEATABLE READ",
          null,
          "Run it by itself, or at READ COMMITTED.");
    }
  }

  /** Refuses another level once the transaction has relied on its present one. */
  void requireChangeableTo(String level, boolean underSavepoint) {
    if ((queried || underSavepoint)
        && !level.equals(session.settings().get(Setting.TRANSACTION_ISOLATION))) {
      throw new SqlException(
          SqlState.ACTIVE_SQL_TRANSACTION,
          "SET TRANSACTION ISOLATION LEVEL must "
              + (queried ? "be called before any query" : "not be called in a subtransaction"));
    }
  }

  void requireMayBecomeWritable(boolean underSavepoint) {
    if (queried || underSavepoint) {
      throw new SqlException(
          SqlState.ACTIVE_SQL_TRANSACTION,
          underSavepoint
              ? "cannot set transaction read-write mode inside a read-only transaction"
              : "transaction read-write mode must be set before any query");
    }
  }

  void transactionEnded() {
    queried = false;
    if (snapshot != null) {
      snapshot.point().close();
      snapshot = null;
    }
  }

  private boolean isRepeatable() {
    return session.settings().get(Setting.TRANSACTION_ISOLATION).equals(REPEATABLE_READ);
  }
}
