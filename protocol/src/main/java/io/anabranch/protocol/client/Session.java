package io.anabranch.protocol.client;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.net.CallException;
import io.anabranch.protocol.Router;
import io.anabranch.protocol.sql.Arguments;
import io.anabranch.protocol.sql.Plan;
import io.anabranch.protocol.sql.Reply;
import io.anabranch.protocol.sql.StatementRequests;
import io.anabranch.protocol.sql.StatementRequests.Answer;
import io.anabranch.protocol.sql.StatementRequests.Autocommit;
import io.anabranch.protocol.sql.StatementRequests.Query;
import io.anabranch.protocol.sql.StatementRequests.Seen;
import io.anabranch.protocol.sql.StatementRequests.Statement;
import io.anabranch.protocol.sql.StatementRequests.Step;
import io.anabranch.protocol.sql.TransactionId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * One connection's use of a database. It is for one thread, except {@link #cancel}.
 *
 * <p>A statement fails with {@link SqlException}, {@link StaleSchemaException} or {@link
 * RejectedRowException}. Unless the state is 40003, it has then changed nothing.
 */
public final class Session {
  /** How often a statement is run, if shards keep losing it with their leaders. */
  private static final int TRIES = 5;

  private final ClusterClient cluster;
  private final DatabaseClient database;
  private final Cancellation cancellation;
  private @Nullable Duration lockTimeout;
  private SortedMap<Integer, Long> lastCommit = Collections.emptySortedMap();

  Session(ClusterClient cluster, DatabaseClient database) {
    this.cluster = cluster;
    this.database = database;
    this.cancellation = new Cancellation(cluster.router());
  }

  /** Runs a statement on the given shards, and commits it on all or none. */
  public Result execute(Plan plan, Map<Integer, Arguments> shards) {
    if (plan.operation().locks() && shards.size() == 1) {
      cancellation.check();
      var only = shards.entrySet().iterator().next();
      return autocommit(plan, only.getKey(), only.getValue());
    }
    for (int tries = 1; ; tries++) {
      try {
        return executeOnce(plan, shards);
      } catch (SqlException e) {
        if (e.state() != SqlState.SERIALIZATION_FAILURE || tries == TRIES) {
          throw e;
        }
      }
    }
  }

  public Transaction begin() {
    return new Transaction(this);
  }

  /** Fails the running statement with 57014, and later ones until {@link #clearCancel}. */
  public void cancel() {
    cancellation.request();
  }

  /** Makes a statement that waits this long for one lock fail with 55P03. Zero sets no limit. */
  public void lockTimeout(Duration limit) {
    lockTimeout = limit.isZero() ? null : limit;
  }

  public void clearCancel() {
    cancellation.clear();
  }

  /** Returns the position, on each shard that it wrote, of the last commit that wrote anything. */
  public SortedMap<Integer, Long> lastCommit() {
    return lastCommit;
  }

  private Result executeOnce(Plan plan, Map<Integer, Arguments> shards) {
    cancellation.check();
    if (!plan.operation().locks()) {
      var step = new Step(cluster.slots().forQuery(), 0, 1, 0);
      return query(plan, shards, shard -> step);
    }
    Transaction transaction = begin();
    try {
      Result result = transaction.execute(plan, shards);
      transaction.commit();
      return result;
    } finally {
      transaction.rollback();
    }
  }

  private Result autocommit(Plan plan, int shard, Arguments arguments) {
    Seen seen = cluster.seen(shard);
    TransactionId id = cluster.slots().take();
    Answer answer;
    cancellation.watch(id, List.of(shard));
    try {
      answer = awaitAutocommit(id, shard, statement(plan, arguments), seen);
    } finally {
      cancellation.unwatch();
    }
    cluster.slots().giveBack(id);
    if (answer.position() != StatementRequests.NO_POSITION) {
      committed(new TreeMap<>(Map.of(shard, answer.position())));
    }
    return Result.of(plan, List.of(database.pageOf(shard, answer.reply())));
  }

  private Answer awaitAutocommit(TransactionId id, int shard, Statement statement, Seen seen) {
    var repeated = new AtomicBoolean();
    boolean started = false;
    while (true) {
      Seen seenAtFirst = seen;
      Answer answer =
          awaitCommit(
              started || repeated.get(),
              cluster
                  .router()
                  .callWith(
                      shard,
                      again -> {
                        if (again) {
                          repeated.set(true);
                        }
                        return new Autocommit(id, statement, seenAtFirst, repeated.get());
                      },
                      Router.PATIENCE));
      cluster.saw(shard, answer.seen());
      if (answer.reply() instanceof Reply.Running) {
        started = true;
        cancellation.repeat();
      } else if (!(answer.reply() instanceof Reply.Forgotten)) {
        return answer;
      } else if (started || repeated.get()) {
        throw Errors.unknownOutcome("Shard " + shard + " no longer remembers it.");
      } else {
        seen = cluster.seen(shard);
      }
    }
  }

  /** Waits for a call that may commit. */
  <R> R awaitCommit(boolean sentBefore, CompletableFuture<R> call) {
    try {
      return cluster.scheduler().await(call);
    } catch (CallException e) {
      throw sentBefore || e instanceof CallException.OutcomeUnknown
          ? Errors.unknownOutcome(e.getMessage())
          : Errors.unavailable(e);
    }
  }

  /** Starts a read on every shard, and waits until each has accepted it. */
  Result query(Plan plan, Map<Integer, Arguments> shards, IntFunction<Step> steps) {
    var cursors = new ArrayList<Cursor>(shards.size());
    new TreeMap<>(shards)
        .forEach((shard, arguments) ->
            cursors.add(
                new Cursor(
                    this, shard, new Query(steps.apply(shard), statement(plan, arguments)))));
    try {
      return Result.streaming(plan, cursors);
    } catch (RuntimeException e) {
      cursors.forEach(Cursor::close);
      throw e;
    }
  }

  Statement statement(Plan plan, Arguments arguments) {
    return new Statement(
        database.id(), plan.schemaVersion(), plan.encoded(), arguments, lockTimeout);
  }

  void committed(SortedMap<Integer, Long> positions) {
    if (!positions.isEmpty()) {
      lastCommit = positions;
    }
  }

  ClusterClient cluster() {
    return cluster;
  }

  DatabaseClient database() {
    return database;
  }

  Cancellation cancellation() {
    return cancellation;
  }
}
