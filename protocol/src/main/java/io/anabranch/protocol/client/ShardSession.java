package io.anabranch.protocol.client;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.schema.IndexId;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.Table;
import io.anabranch.model.schema.TableId;
import io.anabranch.net.CallException;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.Router;
import io.anabranch.protocol.ShardRequests.Position;
import io.anabranch.protocol.ShardRequests.ReadPosition;
import io.anabranch.protocol.ShardRequests.ReadTimeConversions;
import io.anabranch.protocol.sql.Arguments;
import io.anabranch.protocol.sql.Operation;
import io.anabranch.protocol.sql.Plan;
import io.anabranch.protocol.sql.Reply;
import io.anabranch.protocol.sql.Sheddable.Stake;
import io.anabranch.protocol.sql.StampRequests.ReadAt;
import io.anabranch.protocol.sql.StampRequests.ReadStamp;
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
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One connection's use of a database. It is for one thread, except {@link #cancel}.
 *
 * <p>A statement fails with {@link SqlException}, {@link StaleSchemaException} or {@link
 * RejectedRowException}. Unless the state is 40003, it has then changed nothing.
 */
public final class ShardSession {
  /** How often a statement is run, if shards keep losing it with their leaders. */
  private static final int TRIES = 5;

  /** One instant of a whole database, and its schema then. Close the point to let it go. */
  public record Snapshot(Schema schema, ReadPoint point) {}

  private final ClusterClient cluster;
  private final DatabaseClient database;
  private final Cancellation cancellation;
  private final EarlierWriters earlierWriters;
  private final CommitOrder commitOrder;
  private final List<TransactionId> open = new CopyOnWriteArrayList<>();
  private volatile @Nullable TransactionId lastAutocommit;
  private @Nullable Duration lockTimeout;
  private List<Integer> slowShards = List.of();
  private Supplier<SortedMap<Integer, Long>> lastCommit = Collections::emptySortedMap;

  ShardSession(ClusterClient cluster, DatabaseClient database) {
    this.cluster = cluster;
    this.database = database;
    this.cancellation = new Cancellation(cluster);
    this.earlierWriters = new EarlierWriters(cluster, cancellation);
    this.commitOrder = new CommitOrder(cluster, cancellation);
  }

  /** Runs a statement on the given shards, and commits it on all or none. */
  public Result execute(Plan plan, Map<Integer, Arguments> shards) {
    return execute(plan, shards, null);
  }

  /** Like {@link DatabaseClient#refreshSchema()}, but a cancel ends the wait. */
  public Schema refreshSchema() {
    return database.refreshSchema(cancellation::await);
  }

  /** Returns how swaps converted times to or from instants, or nothing if that is not known. */
  public List<Expr> timeConversions(long fromVersion, long toVersion) {
    var request = new ReadTimeConversions(database.id(), fromVersion, toVersion);
    return cluster.askAny(request, cancellation::await).values();
  }

  /** Returns, by shard, production's newest position or a branch's P. */
  public List<Long> positions() {
    return cancellation
        .await(cluster.router().callAll(new ReadPosition(database.id()), Router.PATIENCE))
        .stream()
        .map(Position::value)
        .toList();
  }

  /** Like {@link #execute(Plan, Map)}, but it finds its rows as of the point, if there is one. */
  public Result execute(Plan plan, Map<Integer, Arguments> shards, @Nullable ReadPoint point) {
    if (plan.operation().locks()
        && shards.size() == 1
        && !WriteNotes.areNeeded(database, plan.operation())) {
      cancellation.check();
      Map<Integer, Arguments> begun =
          point != null && plan.operation().findsAndLocks() ? point.findingRows(shards) : shards;
      var only = begun.entrySet().iterator().next();
      Supplier<Result> write = () -> autocommit(plan, only.getKey(), only.getValue());
      try {
        return MirrorWait.around(1, write, write);
      } catch (SqlException e) {
        if (!StatementRequests.needsTransaction(e)) {
          throw e;
        }
      } catch (RejectedRowException e) {
        if (!StatementRequests.needsTransaction(e.error())) {
          throw e;
        }
      }
    }
    for (int tries = 1; ; tries++) {
      try {
        return executeOnce(plan, shards, point);
      } catch (SqlException e) {
        boolean needsNewInstant = isTooOld(e) || StatementRequests.isRowMoved(e);
        boolean mayPass =
            needsNewInstant ? point == null : e.state() == SqlState.SERIALIZATION_FAILURE;
        if (!mayPass || tries == TRIES) {
          throw e;
        }
      }
    }
  }

  /**
   * Returns a point for the several reads of one statement.
   *
   * @param needed the shards that it is known to read
   * @param mayReadAny whether what it reads first may lead it to any other
   */
  public ReadPoint readPoint(long schemaVersion, Set<Integer> needed, boolean mayReadAny) {
    return readPoint(schemaVersion, needed, mayReadAny, ReadTrees.NONE);
  }

  /**
   * Returns such a point, at which the given trees can be read. A branch may still be copying or
   * building one, and that must come out before the statement gives its first row.
   */
  public ReadPoint readPoint(
      long schemaVersion, Set<Integer> needed, boolean mayReadAny, ReadTrees trees) {
    Set<Integer> possible = mayReadAny ? database.shards() : needed;
    boolean onBranch = !database.id().equals(DatabaseId.PRODUCTION);
    if (possible.size() != 1 || (onBranch && !trees.indexes().isEmpty())) {
      return pointToLockAt(schemaVersion, needed, mayReadAny, trees);
    }
    int shard = possible.iterator().next();
    if (onBranch && !trees.tables().isEmpty() && !database.isWhole(shard)) {
      ReadPoint point = pointToLockAt(schemaVersion, possible, false, trees);
      if (!point.mayLackTables(shard)) {
        database.learnWhole(shard);
      }
      return point;
    }
    earlierWriters.await();
    return ReadPoint.ofOneShard(this, shard);
  }

  /** Returns such a point, as of which a statement may also find the rows that it locks. */
  public ReadPoint pointToLockAt(
      long schemaVersion, Set<Integer> needed, boolean mayReadAny, ReadTrees trees) {
    earlierWriters.await();
    var awaited = new TreeSet<>(needed);
    if (mayReadAny) {
      awaited.addAll(slowShards);
    }
    slowShards = List.of();
    return fixedPoint(
        schemaVersion,
        awaited,
        mayReadAny ? database.shards() : needed,
        _ -> new ReadStamp(database.id(), schemaVersion, null, trees.tables()),
        trees.indexes()::contains);
  }

  private ReadPoint fixedPoint(
      long schemaVersion,
      Set<Integer> needed,
      Set<Integer> possible,
      IntFunction<ReadStamp> request,
      Predicate<IndexId> indexesRead) {
    return commitOrder.keptBy(() ->
        ReadPoint.ofShards(this, needed, possible, request)
            .requireFinished(indexesRead)
            .fixed(database, schemaVersion));
  }

  /** Makes sure that no later read as of the point can find another schema. */
  public void requireSchema(ReadPoint point, long schemaVersion) {
    point.requireSchema(database, schemaVersion);
  }

  /** Returns the whole database as it is now, for any number of statements to read. */
  public Snapshot snapshot() {
    for (int tries = 1; ; tries++) {
      cancellation.check();
      Schema schema = database.schema();
      Set<TableId> tables =
          database.id().equals(DatabaseId.PRODUCTION)
              ? Set.of()
              : schema.tables().stream().map(Table::id).collect(Collectors.toSet());
      try {
        return snapshotOf(schema, tables);
      } catch (StaleSchemaException e) {
        // The next try has the newer schema.
      } catch (RuntimeException e) {
        if (!isTooOld(e) || tries >= TRIES) {
          throw e;
        }
      }
    }
  }

  private Snapshot snapshotOf(Schema schema, Set<TableId> tables) {
    ReadPoint point =
        fixedPoint(
            schema.version(),
            database.shards(),
            database.shards(),
            _ -> new ReadStamp(database.id(), schema.version(), null, tables),
            _ -> true);
    try {
      point.requireSchema(database, schema.version());
      return new Snapshot(schema, point);
    } catch (RuntimeException e) {
      point.close();
      throw e;
    }
  }

  public Transaction begin() {
    TransactionId id = cluster.slots().take();
    open.add(id);
    return new Transaction(this, id);
  }

  /** Returns the transactions that may hold or await locks for it. Any thread. */
  public List<TransactionId> transactions() {
    return Stream.concat(open.stream(), Stream.ofNullable(lastAutocommit)).toList();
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
    return lastCommit.get();
  }

  private Result executeOnce(Plan plan, Map<Integer, Arguments> shards, @Nullable ReadPoint point) {
    cancellation.check();
    if (!plan.operation().locks()) {
      var step = new Step(cluster.slots().forQuery(), 0, 1, 0);
      return query(plan, shards, point, shard -> step);
    }
    Transaction transaction = begin();
    try {
      Result result = transaction.execute(plan, shards, point);
      try {
        transaction.commit();
      } catch (RuntimeException e) {
        result.close();
        throw e;
      }
      return result;
    } finally {
      transaction.rollback();
    }
  }

  private Result autocommit(Plan plan, int shard, Arguments arguments) {
    Seen seen = cluster.seen(shard, cancellation::await);
    TransactionId id = cluster.slots().take();
    lastAutocommit = id;
    Answer answer = awaitAutocommit(id, shard, statement(plan, arguments, id), seen);
    if (answer.large()) {
      cluster.awaitDrain(shard, id);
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
              id,
              shard,
              started || repeated.get(),
              cluster
                  .throttle(shard)
                  .send(
                      statement,
                      started || repeated.get() ? Stake.HERE : Stake.NONE,
                      (stake, again) -> {
                        if (again) {
                          repeated.set(true);
                        }
                        return new Autocommit(id, statement, seenAtFirst, repeated.get(), stake);
                      },
                      cancellation::requested));
      cluster.saw(shard, answer.seen());
      if (answer.reply() instanceof Reply.Running) {
        started = true;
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
  private <R> R awaitCommit(
      TransactionId id, int shard, boolean sentBefore, CompletableFuture<R> call) {
    try {
      return cancellation.awaitOutcome(id, shard, call);
    } catch (CallException e) {
      if (sentBefore || e instanceof CallException.OutcomeUnknown) {
        throw Errors.unknownOutcome(e.getMessage());
      }
      cancellation.check();
      throw Errors.unavailable(e);
    }
  }

  /** Starts a read on every shard, as of one instant, and waits until each has accepted it. */
  Result query(
      Plan plan,
      Map<Integer, Arguments> shards,
      @Nullable ReadPoint point,
      IntFunction<Step> steps) {
    if (point != null || shards.size() <= 1) {
      return openCursors(plan, shards, point, steps);
    }
    try (ReadPoint own = readPoint(plan, shards)) {
      return openCursors(plan, shards, own, steps);
    }
  }

  /** Returns a point for one read of several shards. */
  ReadPoint readPoint(Plan plan, Map<Integer, Arguments> shards) {
    IntFunction<ReadStamp> request =
        shard ->
            new ReadStamp(
                database.id(),
                plan.schemaVersion(),
                statement(plan, Objects.requireNonNull(shards.get(shard))));
    return fixedPoint(plan.schemaVersion(), shards.keySet(), shards.keySet(), request, _ -> false);
  }

  private static boolean isTooOld(RuntimeException failure) {
    return failure instanceof SqlException error && error.state() == SqlState.SNAPSHOT_TOO_OLD;
  }

  private Result openCursors(
      Plan plan,
      Map<Integer, Arguments> shards,
      @Nullable ReadPoint point,
      IntFunction<Step> steps) {
    var cursors = new ArrayList<ResumingCursor>(shards.size());
    boolean begun = point != null && point.wasRead();
    Stake unbegun = open.isEmpty() ? Stake.NONE : Stake.ELSEWHERE;
    try {
      new TreeMap<>(shards)
          .forEach((shard, arguments) -> {
            // A query of no keys is sent only to check the schema, and to any shard.
            ReadAt at =
                point == null || (arguments.isEmpty() && !point.covers(shard))
                    ? null
                    : point.on(shard);
            Step step = steps.apply(shard);
            Query query =
                new Query(
                    step,
                    statement(plan, arguments),
                    at,
                    begun || step.token() != 0 ? Stake.HERE : unbegun);
            ResumingCursor cursor =
                new ResumingCursor(
                    this,
                    shard,
                    query,
                    shards.size(),
                    plan.operation() instanceof Operation.Select);
            cursors.add(cursor);
            if (point != null && at != null && at.stamp() == ReadAt.NEWEST) {
              point.choose(cursor.stamp());
            }
          });
      cursors.forEach(ResumingCursor::stamp);
      return Result.streaming(plan, cursors);
    } catch (RuntimeException e) {
      cursors.forEach(ResumingCursor::close);
      throw e;
    }
  }

  /** Returns a statement that waits for no lock. */
  private Statement statement(Plan plan, Arguments arguments) {
    return new Statement(
        database.id(), plan.schemaVersion(), plan.encoded(), arguments, null, List.of());
  }

  Statement statement(Plan plan, Arguments arguments, TransactionId in) {
    var siblings = new ArrayList<>(open);
    siblings.remove(in);
    return new Statement(
        database.id(), plan.schemaVersion(), plan.encoded(), arguments, lockTimeout, siblings);
  }

  void ended(TransactionId transaction) {
    open.remove(transaction);
  }

  void committed(SortedMap<Integer, Long> positions) {
    if (!positions.isEmpty()) {
      committedAt(() -> positions);
    }
  }

  void committedAt(Supplier<SortedMap<Integer, Long>> positions) {
    lastCommit = positions;
    cluster.spreadStamp();
  }

  /**
   * Has the next point wait for shards that answered too late for the last, and so are only slow.
   */
  void awaitNextTime(List<Integer> shards) {
    slowShards = shards;
  }

  ClusterClient cluster() {
    return cluster;
  }

  DatabaseClient database() {
    return database;
  }

  EarlierWriters earlierWriters() {
    return earlierWriters;
  }

  Cancellation cancellation() {
    return cancellation;
  }
}
