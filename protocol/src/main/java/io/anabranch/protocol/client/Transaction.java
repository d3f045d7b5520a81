package io.anabranch.protocol.client;

import com.google.common.collect.Range;
import io.anabranch.base.Bytes;
import io.anabranch.base.Futures;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.expr.Environment;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.TableId;
import io.anabranch.net.Done;
import io.anabranch.protocol.KeylessUpdate;
import io.anabranch.protocol.sql.Arguments;
import io.anabranch.protocol.sql.CommitRequests.Commit;
import io.anabranch.protocol.sql.CommitRequests.Turn;
import io.anabranch.protocol.sql.Deferral;
import io.anabranch.protocol.sql.Operation;
import io.anabranch.protocol.sql.Plan;
import io.anabranch.protocol.sql.Reply;
import io.anabranch.protocol.sql.Reply.Page;
import io.anabranch.protocol.sql.Sheddable;
import io.anabranch.protocol.sql.Sheddable.Stake;
import io.anabranch.protocol.sql.StatementRequests;
import io.anabranch.protocol.sql.StatementRequests.Answer;
import io.anabranch.protocol.sql.StatementRequests.AwaitTranslation;
import io.anabranch.protocol.sql.StatementRequests.Execute;
import io.anabranch.protocol.sql.StatementRequests.GiveWay;
import io.anabranch.protocol.sql.StatementRequests.Origin;
import io.anabranch.protocol.sql.StatementRequests.Rewind;
import io.anabranch.protocol.sql.StatementRequests.Ride;
import io.anabranch.protocol.sql.StatementRequests.Rollback;
import io.anabranch.protocol.sql.StatementRequests.Statement;
import io.anabranch.protocol.sql.StatementRequests.Step;
import io.anabranch.protocol.sql.StatementRequests.Translated;
import io.anabranch.protocol.sql.TransactionId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * A transaction over any shards. A statement that fails is undone, and leaves the transaction
 * usable. It is for one thread.
 */
public final class Transaction {
  /** Undoing only frees locks early, so the caller waits no longer. The router goes on trying. */
  static final Duration UNDO_WAIT = Duration.ofSeconds(1);

  /** What a statement's shards may return together before room must be made for it. */
  private static final int SMALL_RESULT_BYTES = 1 << 20;

  private static final String DATA_EXCEPTIONS = "22";

  /** A statement that has been sent. It must be awaited before the transaction is used again. */
  public interface Running {
    Result await();
  }

  /** How a statement that locks goes to its shards. */
  private enum Sending {
    /** Two such statements lock in one order, and so cannot deadlock. */
    IN_TURN,
    AT_ONCE,
    AT_ONCE_WITHOUT_WAITS
  }

  private final ShardSession session;
  private final ClusterClient cluster;
  private final TransactionId id;
  private final Parts parts;
  private final Map<Integer, Ride> riding = new HashMap<>(0);
  private long firstVersion = Long.MAX_VALUE;
  private final WriteNotes notes;
  private final PendingKeys keys = new PendingKeys();
  private @Nullable Long snapshot;
  private boolean inParts;
  private Deferral deferral = Deferral.AS_DECLARED;

  /** That of the last write, for the defaults that its foreign keys may yet set. */
  private Environment environment = Environment.DEFAULT;

  /** The tables that it has written, each with a range that holds the steps that did. */
  private final Map<TableId, Range<Integer>> written = new HashMap<>();

  private int steps;

  private boolean ended;

  Transaction(ShardSession session, TransactionId id) {
    this.session = session;
    this.cluster = session.cluster();
    this.id = id;
    this.parts = new Parts(cluster, id);
    this.notes = new WriteNotes(cluster, session.database(), id);
  }

  public Result execute(Plan plan, Map<Integer, Arguments> shards) {
    return start(plan, shards).await();
  }

  /** Like {@link #execute(Plan, Map)}, but it finds its rows as of the point, if there is one. */
  public Result execute(Plan plan, Map<Integer, Arguments> shards, @Nullable ReadPoint point) {
    return start(plan, shards, point, null).await();
  }

  /** Sends a statement without waiting for it. */
  public Running start(Plan plan, Map<Integer, Arguments> shards) {
    return start(plan, shards, null, null);
  }

  /**
   * Sends an insert whose rows cannot be made again, so that the caller can prepare the next while
   * it runs. Shards translate the rows if the plan's schema is no longer theirs. It is stale only
   * if a swap interrupts it, and may then be sent again as it is.
   */
  public Running load(Plan plan, Map<Integer, Arguments> shards) {
    return start(plan, shards, null, plan.operation().table());
  }

  /** Makes it fail with 40001 where it would take a row that was written after the point. */
  public void readsAt(ReadPoint point) {
    snapshot = point.stamp();
  }

  /** Notes that later statements may hold values that were made or read in this schema. */
  public void dependsOn(long schemaVersion) {
    firstVersion = Math.min(firstVersion, schemaVersion);
  }

  private Running start(
      Plan plan,
      Map<Integer, Arguments> shards,
      @Nullable ReadPoint point,
      @Nullable TableId loads) {
    if (ended) {
      throw new IllegalStateException("the transaction has ended");
    }
    session.cancellation().check();
    if (point != null && plan.operation().findsAndLocks()) {
      return () -> new RowSearch(this, session, cluster).atPoint(plan, shards, point);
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
      int number = ++steps;
      return () ->
          used(plan, session.query(plan, shards, point, shard -> parts.step(shard, number)));
    }
    if (shards.size() > 1 && plan.operation().findsAndLocks()) {
      return () -> new RowSearch(this, session, cluster).findAndLock(plan, shards);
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
      } catch (RejectedRowException e) {
        if (e.error().state() != SqlState.LOCK_NOT_AVAILABLE) {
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
    int before = mark();
    try {
      Result result = lockInTurn(plan, shards);
      if (result.count() == keys) {
        return result;
      }
      result.close();
      rollbackTo(before);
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
    int number = ++steps;
    if (plan.operation().table() != null && !(plan.operation() instanceof Operation.Select)) {
      written.merge(plan.operation().table(), Range.singleton(number), Range::span);
    }
    var origin = new Origin(Math.min(firstVersion, plan.schemaVersion()), loads, snapshot);
    var requests = new TreeMap<Integer, Execute>();
    shards.forEach((shard, arguments) -> {
      Statement statement =
          session.statement(plan, arguments.withPageBytes(SMALL_RESULT_BYTES / shards.size()), id);
      requests.put(
          shard,
          new Execute(
              parts.step(shard, number),
              sending == Sending.AT_ONCE_WITHOUT_WAITS ? statement.impatient() : statement,
              origin,
              deferral,
              !inParts && loads == null,
              stake(plan, shard)));
    });
    var calls = new HashMap<Integer, CompletableFuture<Answer>>();
    if (sending != Sending.IN_TURN) {
      requests.forEach((shard, request) -> calls.put(shard, send(shard, request)));
    }
    return () -> used(plan, finish(plan, number, requests, calls));
  }

  /**
   * Says whether the client's next statement takes several steps, and so needs {@link #endWrite}.
   */
  public void startWrite(boolean severalSteps) {
    inParts = severalSteps;
  }

  /** Does what foreign keys have left for the end of a statement of several steps, or of a load. */
  public void endWrite() {
    checkKeys(keys.due());
  }

  public void defer(Deferral chosen) {
    deferral = chosen;
  }

  /** Checks the foreign keys that are no longer deferred. */
  public void checkKeys() {
    checkKeys(keys.all());
  }

  /**
   * Checks the deferred keys. That may wait for locks, so it is a step of its own before any vote.
   */
  public void checkDeferredKeys() {
    try {
      defer(Deferral.NONE);
      checkKeys();
    } catch (RuntimeException e) {
      rollback();
      throw e;
    }
  }

  private void checkKeys(List<Integer> shards) {
    inParts = false;
    for (int shard : shards) {
      try {
        if (parts.join(shard).hasEffects()) {
          execute(Plan.CHECK_KEYS, Map.of(shard, Plan.CHECK_KEYS.arguments(List.of(), environment)))
              .close();
        }
      } catch (StaleSchemaException e) {
        checkKeys(List.of(shard));
      }
    }
  }

  /** A commit may take its session's advisory locks, and must not be refused. */
  private Stake stake(Plan plan, int shard) {
    if (parts.byShard().containsKey(shard) || plan.operation() instanceof Operation.Advisory) {
      return Stake.HERE;
    }
    return parts.byShard().isEmpty() ? Stake.NONE : Stake.ELSEWHERE;
  }

  /** Has a shard that the last statement ran on remember it, if it is committed. */
  public void note(int shard, KeylessUpdate update) {
    notes.add(steps, shard, update);
  }

  /** Tells a branch's shards what it has done, before it {@linkplain #ride rides} its DDL. */
  public void noteDdl(Schema after, Set<TableId> newTablesWithRows) {
    notes.send(after, newTablesWithRows);
  }

  /** Returns a savepoint. */
  public int mark() {
    return steps;
  }

  /** Undoes the statements since a savepoint, and frees their locks. */
  public void rollbackTo(int mark) {
    written.values().removeIf(range -> range.lowerEndpoint() > mark);
    written.replaceAll((_, range) -> range.intersection(Range.atMost(mark)));
    notes.rollbackTo(mark);
    keys.rolledBack();
    int number = ++steps;
    var calls = new ArrayList<CompletableFuture<Done>>();
    parts
        .byShard()
        .forEach((shard, part) -> {
          if (part.lastSent > mark) {
            part.keepThrough = Math.min(part.keepThrough, mark);
            part.firstEffect = part.hasEffects() ? part.firstEffect : Integer.MAX_VALUE;
            calls.add(cluster.router().call(shard, new Rewind(parts.step(shard, number))));
          }
        });
    cluster.awaitAtMost(UNDO_WAIT, calls);
  }

  /** Commits on every shard or none, and ends the transaction either way. */
  public void commit() {
    checkDeferredKeys();
    int number = ++steps;
    var participants = new TreeMap<Integer, Step>();
    parts
        .byShard()
        .forEach((shard, part) -> {
          if (part.hasEffects()) {
            participants.put(shard, parts.step(shard, number));
          }
        });
    boolean outcomeKnown = false;
    try {
      notes.send();
      if (!participants.isEmpty()) {
        commit(participants);
      }
      outcomeKnown = true;
    } catch (SqlException e) {
      outcomeKnown = e.state() != SqlState.STATEMENT_COMPLETION_UNKNOWN;
      throw e;
    } finally {
      end(outcomeKnown);
    }
  }

  /** Returns a range that holds the steps of a table's writes, or null if it has none. */
  public @Nullable Range<Integer> writingSteps(TableId table) {
    return written.get(table);
  }

  /** Returns the tables on which it has run writes that are not undone. */
  public Set<TableId> writtenTables() {
    return Collections.unmodifiableSet(written.keySet());
  }

  /**
   * Prepares on every shard, to commit exactly if a schema switch swaps. If this fails, the switch
   * must not be allowed to.
   *
   * @param firstRows by shard, rows of the tables that the switch creates
   */
  public void ride(long switchId, Map<Integer, Map<TableId, List<Bytes>>> firstRows) {
    int number = ++steps;
    firstRows.keySet().forEach(parts::join);
    var calls = new ArrayList<CompletableFuture<Done>>();
    parts
        .byShard()
        .forEach((shard, part) -> {
          if (part.hasEffects() || firstRows.containsKey(shard)) {
            var ride =
                new Ride(
                    parts.step(shard, number),
                    session.database().id(),
                    switchId,
                    firstRows.getOrDefault(shard, Map.of()),
                    cluster.seen(shard));
            riding.put(shard, ride);
            calls.add(cluster.router().call(shard, ride));
          }
        });
    calls.forEach(cluster::await);
  }

  /** Returns what any thread can run to have it fail on each shard where it holds another up. */
  public Runnable givingWay() {
    List<Integer> shards = List.copyOf(parts.byShard().keySet());
    return () -> shards.forEach(shard -> cluster.router().call(shard, new GiveWay(id), UNDO_WAIT));
  }

  /** Ends a transaction that has committed with its switch. */
  public void arrived() {
    var receipts = new ArrayList<CompletableFuture<Map.Entry<Integer, Long>>>();
    riding.forEach((shard, ride) ->
        receipts.add(
            cluster
                .router()
                .call(shard, new Commit(ride.step(), List.of(), Turn.LAST, ride.seen(), true))
                .thenApply(vote -> Map.entry(shard, vote.position()))));
    // The commit stands whatever these answer, so a shard that has just failed only lacks its
    // position.
    var positions = new TreeMap<Integer, Long>();
    cluster.await(Futures.successes(receipts)).stream()
        .filter(receipt -> receipt.getValue() != StatementRequests.NO_POSITION)
        .forEach(receipt -> positions.put(receipt.getKey(), receipt.getValue()));
    session.committed(positions);

    riding.keySet().forEach(parts::leave);
    riding.clear();
    end(true);
  }

  /** Ends the transaction without effect. Does nothing if it has ended. */
  public void rollback() {
    end(riding.isEmpty());
  }

  private void commit(SortedMap<Integer, Step> participants) {
    List<Integer> large =
        participants.keySet().stream().filter(shard -> parts.join(shard).large).toList();
    awaitTranslation(large, participants);
    session.committed(
        new Coordinator(cluster, id, participants).commit(parts.hottest(participants.keySet())));

    participants.keySet().forEach(parts::leave);
    large.forEach(shard -> cluster.awaitDrain(shard, id));
  }

  /**
   * Translating may take far longer than a vote may, and nothing is in doubt until one is asked.
   */
  private void awaitTranslation(List<Integer> shards, Map<Integer, Step> steps) {
    var busy = new TreeMap<>(steps);
    busy.keySet().retainAll(shards);
    while (!busy.isEmpty()) {
      var calls = new TreeMap<Integer, CompletableFuture<Translated>>();
      busy.forEach((shard, step) ->
          calls.put(shard, cluster.router().call(shard, new AwaitTranslation(step))));
      calls.forEach((shard, call) -> {
        if (session.cancellation().await(call).done()) {
          busy.remove(shard);
        }
      });
    }
  }

  private void end(boolean outcomeKnown) {
    if (ended) {
      return;
    }
    ended = true;
    session.ended(id);
    session.earlierWriters().remove(id);
    var calls = new ArrayList<CompletableFuture<Done>>();
    for (int shard : List.copyOf(parts.byShard().keySet())) {
      calls.add(cluster.router().call(shard, new Rollback(id)));
      parts.leave(shard);
    }
    cluster.awaitAtMost(UNDO_WAIT, calls);
    if (outcomeKnown) {
      cluster.slots().giveBack(id);
    }
  }

  private Result finish(
      Plan plan,
      int number,
      SortedMap<Integer, Execute> requests,
      Map<Integer, CompletableFuture<Answer>> calls) {
    var pages = new ArrayList<Page>(requests.size());
    ResultRoom.Share room = cluster.resultRoom().forWrite();
    try {
      long rows = 0;
      for (var entry : requests.entrySet()) {
        session.cancellation().check();
        var sent = calls.computeIfAbsent(entry.getKey(), shard -> send(shard, entry.getValue()));
        Page page = awaitPage(plan, entry.getKey(), entry.getValue(), sent, room);
        pages.add(page);
        rows += page.count();
        if (plan.operation() instanceof Operation.Select select
            && select.order().isEmpty()
            && entry.getValue().statement().arguments().satisfiedBy(rows)) {
          break;
        }
      }
    } catch (RuntimeException e) {
      room.close();
      if (Sheddable.isSaturated(e)) {
        leaveRefusers(calls);
      }
      rollbackTo(number - 1);
      throw e;
    }
    return Result.of(plan, pages, room);
  }

  /** A shard that refused has nothing of the transaction, and no time to hear that it is undone. */
  private void leaveRefusers(Map<Integer, CompletableFuture<Answer>> calls) {
    cluster.awaitAtMost(UNDO_WAIT, List.copyOf(calls.values()));
    calls.forEach((shard, call) -> {
      if (call.state() == Future.State.FAILED && Sheddable.isSaturated(call.exceptionNow())) {
        parts.leave(shard);
      }
    });
  }

  private Page awaitPage(
      Plan plan,
      int shard,
      Execute request,
      CompletableFuture<Answer> sent,
      ResultRoom.Share room) {
    Answer answer = awaitAnswer(sent);
    Execute repeated = request.with(Stake.HERE);
    while (answer.reply() instanceof Reply.Running || answer.reply() instanceof Reply.Withheld) {
      session.cancellation().check();
      if (answer.reply() instanceof Reply.Withheld(int bytes)) {
        room.take(bytes);
        repeated = request.withPageBytes(bytes);
      }
      answer = awaitAnswer(send(shard, repeated));
    }
    cluster.saw(shard, answer.seen());
    Page page = session.database().pageOf(shard, answer.reply());
    Parts.Part part = parts.join(shard);
    part.token = answer.token();
    part.lockWaitNanos = answer.lockWaitNanos();
    part.large |= answer.large();
    part.ahead = answer.ahead();
    if (part.ahead) {
      session.earlierWriters().add(id, shard);
    }
    if (plan.operation() instanceof Operation.Advisory && page.count() == 0) {
      // It has left nothing to keep, so a copy that was saved before it is still whole.
      return page;
    }
    part.keepThrough = request.step().number();
    keys.note(shard, answer.keys());
    if (answer.keys() != null) {
      environment = request.statement().arguments().environment();
      for (TableId table : answer.keys().written()) {
        written.merge(table, Range.singleton(part.keepThrough), Range::span);
        notes.cascaded(part.keepThrough, table);
      }
    }
    if (page.count() > 0) {
      notes.matched(part.keepThrough, plan.operation());
    }
    if (page.count() > 0 || locksEachRow(plan, request.statement().arguments())) {
      part.firstEffect = Math.min(part.firstEffect, part.keepThrough);
    }
    return page;
  }

  /** Returns whether it is an upsert, which locks even the rows that its condition passes by. */
  private static boolean locksEachRow(Plan plan, Arguments arguments) {
    return plan.operation() instanceof Operation.Insert insert
        && insert.onConflict() != null
        && !insert.onConflict().assignments().isEmpty()
        && !arguments.rows().isEmpty();
  }

  private Answer awaitAnswer(CompletableFuture<Answer> call) {
    try {
      return session.cancellation().await(call);
    } finally {
      // Nobody wants a statement that was given up to reach its shard later.
      call.cancel(false);
    }
  }

  private CompletableFuture<Answer> send(int shard, Execute request) {
    parts.join(shard).lastSent = request.step().number();
    return cluster
        .throttle(shard)
        .send(request.statement(), request.stake(), (stake, _) -> request.with(stake), () -> false);
  }

  private Result used(Plan plan, Result result) {
    if (plan.operation().table() != null) {
      dependsOn(plan.schemaVersion());
    }
    return result;
  }
}
