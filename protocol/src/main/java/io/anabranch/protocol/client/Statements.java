package io.anabranch.protocol.client;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.TableId;
import io.anabranch.protocol.client.Transaction.Running;
import io.anabranch.protocol.sql.Arguments;
import io.anabranch.protocol.sql.Operation;
import io.anabranch.protocol.sql.Plan;
import io.anabranch.protocol.sql.Sheddable.Stake;
import io.anabranch.protocol.sql.StatementRequests.Execute;
import io.anabranch.protocol.sql.StatementRequests.Origin;
import io.anabranch.protocol.sql.StatementRequests.Statement;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Decides how each statement of a transaction goes to its shards, and what it waits for first. */
final class Statements {
  /** What a statement's shards may return together before room must be made for it. */
  private static final int SMALL_RESULT_BYTES = 1 << 20;

  private static final String DATA_EXCEPTIONS = "22";

  /** How a statement that locks goes to its shards. */
  private enum Sending {
    /** Two such statements lock in one order, and so cannot deadlock. */
    IN_TURN,
    AT_ONCE,
    AT_ONCE_WITHOUT_WAITS
  }

  private final ShardSession session;
  private final Parts parts;
  private final Steps steps;
  private final PendingKeys keys;
  private final Ending ending;
  private long firstVersion = Long.MAX_VALUE;
  private @Nullable Long snapshot;

  Statements(ShardSession session, Parts parts, Steps steps, PendingKeys keys, Ending ending) {
    this.session = session;
    this.parts = parts;
    this.steps = steps;
    this.keys = keys;
    this.ending = ending;
  }

  void readsAt(ReadPoint point) {
    snapshot = point.stamp();
  }

  void dependsOn(long schemaVersion) {
    firstVersion = Math.min(firstVersion, schemaVersion);
  }

  boolean beganBefore(Schema schema) {
    return firstVersion < schema.version();
  }

  Running start(
      Plan plan,
      Map<Integer, Arguments> shards,
      @Nullable ReadPoint point,
      @Nullable TableId loads) {
    ending.requireOpen();
    session.cancellation().check();
    if (point != null && plan.operation().findsAndLocks()) {
      return () -> new RowSearch(this, steps, session).atPoint(plan, shards, point);
    }
    if (!session.earlierWriters().isEmpty()) {
      if (plan.operation() instanceof Operation.Update && shards.size() == 1) {
        Arguments arguments = shards.values().iterator().next();
        if (!arguments.keys().isEmpty() && arguments.ranges().isEmpty()) {
          return () -> updateAhead(plan, shards, arguments.keys().size());
        }
      }
      // A plain insert learns only what it has locked, and an earlier writer would hold that.
      if (!(plan.operation() instanceof Operation.Insert insert && insert.onConflict() == null)) {
        session.earlierWriters().await();
      }
    }
    if (!plan.operation().locks()) {
      int number = steps.next();
      return () ->
          used(plan, session.query(plan, shards, point, shard -> parts.step(shard, number)));
    }
    if (shards.size() > 1 && plan.operation().findsAndLocks()) {
      return () -> new RowSearch(this, steps, session).findAndLock(plan, shards);
    }
    return plan.operation() instanceof Operation.Insert insert && insert.onConflict() == null
        ? insert(plan, shards, loads)
        : lock(plan, shards, loads, Sending.IN_TURN);
  }

  /**
   * Inserts on all shards at once. Two statements with the same keys could then each get some and
   * wait for the rest, so one that meets a lock is undone, and goes shard by shard. A load does not
   * start over, since its other batches hold their keys in any case.
   */
  private Running insert(Plan plan, Map<Integer, Arguments> shards, @Nullable TableId loads) {
    if (shards.size() == 1 || loads != null) {
      return lock(plan, shards, loads, Sending.AT_ONCE);
    }
    Running atOnce = lock(plan, shards, null, Sending.AT_ONCE_WITHOUT_WAITS);
    return () -> {
      try {
        return atOnce.await();
      } catch (SqlException | RejectedRowException e) {
        if (Errors.of(e).state() != SqlState.LOCK_NOT_AVAILABLE) {
          throw e;
        }
        return lockInTurn(plan, shards);
      }
    };
  }

  Result lockInTurn(Plan plan, Map<Integer, Arguments> shards) {
    return lock(plan, shards, null, Sending.IN_TURN).await();
  }

  /**
   * Updates rows by key without waiting for the earlier writers of other rows. A row that it gets
   * to lock is the newest. One that it passes by, or whose values raise an error, may only look so
   * for want of their commits, so then it runs again after them.
   */
  private Result updateAhead(Plan plan, Map<Integer, Arguments> shards, int keys) {
    int before = steps.last();
    try {
      Result result = lockInTurn(plan, shards);
      if (result.count() == keys) {
        return result;
      }
      result.close();
      steps.rollbackTo(before);
    } catch (SqlException e) {
      if (!e.state().code().startsWith(DATA_EXCEPTIONS)) {
        throw e;
      }
    }
    session.earlierWriters().await();
    return lockInTurn(plan, shards);
  }

  private Running lock(
      Plan plan, Map<Integer, Arguments> shards, @Nullable TableId loads, Sending sending) {
    Running sent = takeStep(plan, shards, loads, sending);
    return () ->
        MirrorWait.around(
            shards.size(), sent::await, () -> takeStep(plan, shards, loads, sending).await());
  }

  private Running takeStep(
      Plan plan, Map<Integer, Arguments> shards, @Nullable TableId loads, Sending sending) {
    int number = steps.next();
    if (plan.operation().table() != null && !(plan.operation() instanceof Operation.Select)) {
      steps.writes(number, plan.operation().table());
    }
    var origin = new Origin(Math.min(firstVersion, plan.schemaVersion()), loads, snapshot);
    var requests = new TreeMap<Integer, Execute>();
    shards.forEach((shard, arguments) -> {
      Statement statement =
          session.statement(
              plan, arguments.withPageBytes(SMALL_RESULT_BYTES / shards.size()), parts.id());
      requests.put(
          shard,
          new Execute(
              parts.step(shard, number),
              sending == Sending.AT_ONCE_WITHOUT_WAITS ? statement.impatient() : statement,
              origin,
              keys.deferral(),
              !keys.writeHasSeveralSteps() && loads == null,
              stake(plan, shard)));
    });
    var calls = new LockingCalls(session, parts, steps, plan, number, requests);
    if (sending != Sending.IN_TURN) {
      calls.sendAll();
    }
    return () -> used(plan, calls.await());
  }

  /** A commit may take its session's advisory locks, and must not be refused. */
  private Stake stake(Plan plan, int shard) {
    if (parts.byShard().containsKey(shard) || plan.operation() instanceof Operation.Advisory) {
      return Stake.HERE;
    }
    return parts.byShard().isEmpty() ? Stake.NONE : Stake.ELSEWHERE;
  }

  private Result used(Plan plan, Result result) {
    if (plan.operation().table() != null) {
      dependsOn(plan.schemaVersion());
    }
    return result;
  }
}
