package io.anabranch.protocol.client;

import com.google.common.collect.Range;
import io.anabranch.base.Bytes;
import io.anabranch.base.version.VersionGate;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.TableId;
import io.anabranch.protocol.KeylessUpdate;
import io.anabranch.protocol.sql.Arguments;
import io.anabranch.protocol.sql.Deferral;
import io.anabranch.protocol.sql.Plan;
import io.anabranch.protocol.sql.StatementRequests.GiveWay;
import io.anabranch.protocol.sql.TransactionId;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A transaction over any shards. A statement that fails is undone, and leaves the transaction
 * usable. It is for one thread.
 */
public final class Transaction {
  /** Undoing only frees locks early, so the caller waits no longer. The router goes on trying. */
  static final Duration UNDO_WAIT = Duration.ofSeconds(1);

  /** A statement that has been sent. It must be awaited before the transaction is used again. */
  public interface Running {
    Result await();
  }

  private final ClusterClient cluster;
  private final TransactionId id;
  private final Parts parts;
  private final WriteNotes notes;
  private final PendingKeys keys = new PendingKeys();
  private final Steps steps;
  private final Ending ending;
  private final Statements statements;
  private final KeyChecks keyChecks;

  Transaction(ShardSession session, TransactionId id) {
    this.cluster = session.cluster();
    this.id = id;
    this.parts = new Parts(cluster, id);
    this.notes = new WriteNotes(cluster, session.database(), id);
    this.steps = new Steps(cluster, parts, notes, keys);
    this.ending = new Ending(session, parts, steps, notes);
    this.statements = new Statements(session, parts, steps, keys, ending);
    this.keyChecks = new KeyChecks(session, statements, parts, keys);
  }

  public Result execute(Plan plan, Map<Integer, Arguments> shards) {
    return start(plan, shards).await();
  }

  /** Like {@link #execute(Plan, Map)}, but it finds its rows as of the point, if there is one. */
  public Result execute(Plan plan, Map<Integer, Arguments> shards, @Nullable ReadPoint point) {
    return statements.start(plan, shards, point, null).await();
  }

  /** Sends a statement without waiting for it. */
  public Running start(Plan plan, Map<Integer, Arguments> shards) {
    return statements.start(plan, shards, null, null);
  }

  /**
   * Sends an insert whose rows cannot be made again, so that the caller can prepare the next while
   * it runs. Shards translate the rows if the plan's schema is no longer theirs. It is stale only
   * if a swap interrupts it, and may then be sent again as it is.
   */
  public Running load(Plan plan, Map<Integer, Arguments> shards) {
    return statements.start(plan, shards, null, plan.operation().table());
  }

  /** Makes it fail with 40001 where it would take a row that was written after the point. */
  public void readsAt(ReadPoint point) {
    statements.readsAt(point);
  }

  /** Notes that later statements may hold values that were made or read in this schema. */
  public void dependsOn(long schemaVersion) {
    statements.dependsOn(schemaVersion);
  }

  /**
   * Says whether the client's next statement takes several steps, and so needs {@link #endWrite}.
   */
  public void startWrite(boolean severalSteps) {
    keys.startWrite(severalSteps);
  }

  /** Has RESTRICT look for children only when the statement that has started ends. */
  public void restrictAtEnd() {
    if (VersionGate.allows(7)) {
      keys.restrictAtEnd();
    }
  }

  /** Does what foreign keys have left for the end of a statement of several steps, or of a load. */
  public void endWrite() {
    keyChecks.runDue();
  }

  public void defer(Deferral chosen) {
    keys.defer(chosen);
  }

  /** Checks the foreign keys that are no longer deferred. */
  public void checkKeys() {
    keyChecks.runAll();
  }

  /**
   * Checks the deferred keys. That may wait for locks, so it is a step of its own before any vote.
   */
  public void checkDeferredKeys() {
    try {
      defer(Deferral.NONE);
      checkKeys();
      keyChecks.runOnOvertaken();
    } catch (RuntimeException e) {
      rollback();
      throw e;
    }
  }

  /** Has a shard that the last statement ran on remember it, if it is committed. */
  public void note(int shard, KeylessUpdate update) {
    notes.add(steps.last(), shard, update);
  }

  /** Tells a branch's shards what it has done, before it {@linkplain #ride rides} its DDL. */
  public void noteDdl(Schema after, Set<TableId> newTablesWithRows, Set<TableId> seeded) {
    notes.send(after, newTablesWithRows, seeded);
  }

  /** Returns a savepoint. */
  public int mark() {
    return steps.last();
  }

  /** Undoes the statements since a savepoint, and frees their locks. */
  public void rollbackTo(int mark) {
    steps.rollbackTo(mark);
  }

  /** Commits on every shard or none, and ends the transaction either way. */
  public void commit() {
    checkDeferredKeys();
    ending.commit(keyChecks::runOn);
  }

  /** Returns a range that holds the steps of a table's writes, or null if it has none. */
  public @Nullable Range<Integer> writingSteps(TableId table) {
    return steps.writing(table);
  }

  /** Returns the tables on which it has run writes that are not undone. */
  public Set<TableId> writtenTables() {
    return steps.writtenTables();
  }

  /**
   * Prepares on every shard, to commit exactly if a schema switch swaps. If this fails, the switch
   * must not be allowed to.
   *
   * @param firstRows by shard, rows of the tables that the switch creates
   */
  public void ride(long switchId, Map<Integer, Map<TableId, List<Bytes>>> firstRows) {
    ending.ride(switchId, firstRows);
  }

  /** Returns what any thread can run to have it fail on each shard where it holds another up. */
  public Runnable givingWay() {
    List<Integer> shards = List.copyOf(parts.byShard().keySet());
    return () -> shards.forEach(shard -> cluster.router().call(shard, new GiveWay(id), UNDO_WAIT));
  }

  /** Says that its next writes are seed rows, with which it will ride a switch. */
  public void noteSeeds() {
    parts.noteSeeds();
  }

  /** Ends a transaction that has committed with its switch. */
  public void arrived() {
    ending.arrived();
  }

  /** Ends the transaction without effect. Does nothing if it has ended. */
  public void rollback() {
    ending.rollback();
  }
}
