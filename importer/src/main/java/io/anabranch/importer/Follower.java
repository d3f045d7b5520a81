package io.anabranch.importer;

import com.google.common.base.Stopwatch;
import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.postgresql.replication.LogSequenceNumber;
import org.postgresql.replication.PGReplicationStream;

/**
 * Applies the source's stream. One batch is gathered while the last is written, so a backlog makes
 * batches larger and changes cheaper. Production commits only where the source did, together with
 * that position; a larger transaction is written in several batches.
 */
final class Follower {
  private static final long BATCH_WEIGHT = 3 << 20;

  /** Each batch costs the source a look at its catalogs. */
  private static final Duration SHORTEST_GAP = Duration.ofMillis(50);

  private static final Duration GAP_WHILE_BEHIND = Duration.ofMillis(200);

  /** An idle import still moves its position, so that the source can drop its log. */
  private static final Duration LONGEST_GAP = Duration.ofSeconds(1);

  /** A table, and the position before which its copy has every transaction. */
  record Followed(SourceTable table, long copiedAt) {}

  /** The source has changed a row, where it was to be at rest. */
  static final class StillWritten extends RuntimeException {}

  private final Connection source;
  private final PGReplicationStream stream;
  private final Connection production;
  private final Ledger ledger;
  private final SourceSchema.Pulse planned;
  private final Map<Long, Followed> tables;
  private final Map<Long, PgOutput.Relation> relations = new HashMap<>();
  private final Map<Long, Batch.Shape> shapes = new HashMap<>();
  private final Stopwatch sinceBatch = Stopwatch.createStarted();

  private Batch batch = new Batch();
  private PgOutput.@Nullable Begin transaction;
  private SourceSchema.Pulse lastPulse;
  private boolean isBehind = true;
  private boolean isPartlyWritten;

  /** The position up to which all is gathered, and the source's time there. */
  private long gathered;

  private long asOfMillis;

  /** Gives the position that production has committed once the last batch is written. */
  private Future<Long> writing;

  Follower(
      Connection source,
      PGReplicationStream stream,
      Connection production,
      Ledger ledger,
      Ledger.Head head,
      SourceSchema.Pulse planned,
      Map<Long, Followed> tables) {
    this.source = source;
    this.stream = stream;
    this.production = production;
    this.ledger = ledger;
    this.planned = planned;
    this.lastPulse = planned;
    this.tables = tables;
    this.gathered = head.position();
    this.asOfMillis = head.asOfMillis();
    this.writing = CompletableFuture.completedFuture(gathered);
  }

  /** Returns once production has committed all before the goal. */
  void follow(long goal, boolean mustRest) throws SQLException, InterruptedException {
    try (var workers = new Workers()) {
      while (transaction != null || gathered < goal) {
        ByteBuffer message = stream.readPending();
        if (message != null) {
          take(PgOutput.read(message));
        } else if (transaction == null) {
          // Between transactions, the source says how far it has found nothing to send.
          gathered = Math.max(gathered, stream.getLastReceiveLSN().asLong());
        }
        if (mustRest && batch.weight() > 0) {
          throw new StillWritten();
        }
        if (isDue()) {
          write(workers);
        } else if (message == null) {
          Thread.sleep(1);
        }
      }
      write(workers);
      awaitWriting();
    }
  }

  private void take(PgOutput message) {
    switch (message) {
      case PgOutput.Begin begin -> transaction = begin;
      case PgOutput.Commit commit -> {
        transaction = null;
        gathered = Math.max(gathered, commit.end());
        asOfMillis = Math.max(asOfMillis, commit.epochMillis());
      }
      case PgOutput.Relation relation -> {
        relations.put(relation.oid(), relation);
        shapes.remove(relation.oid());
      }
      case PgOutput.Change change -> {
        SourceTable table = lacking(change.oid());
        if (table != null) {
          batch.add(
              shapes.computeIfAbsent(
                  change.oid(),
                  oid -> Batch.Shape.of(table, Objects.requireNonNull(relations.get(oid)))),
              change);
        }
      }
      case PgOutput.Truncate truncate -> {
        for (long oid : truncate.oids()) {
          SourceTable table = lacking(oid);
          if (table != null) {
            batch.truncate(table);
          }
        }
      }
      case PgOutput.Other _ -> {}
    }
  }

  /** Returns the table, if it is imported and does not have this transaction yet. */
  private @Nullable SourceTable lacking(long oid) {
    Followed followed = tables.get(oid);
    long commitAt = Objects.requireNonNull(transaction).commitAt();
    return followed == null || commitAt < Math.max(gathered, followed.copiedAt())
        ? null
        : followed.table();
  }

  private boolean isDue() {
    if (transaction != null) {
      return batch.weight() >= 2 * BATCH_WEIGHT;
    }
    if (isPartlyWritten || batch.weight() >= BATCH_WEIGHT) {
      return true;
    }
    Duration gap = batch.weight() > 0 ? SHORTEST_GAP : isBehind ? GAP_WHILE_BEHIND : LONGEST_GAP;
    return writing.isDone() && sinceBatch.elapsed().compareTo(gap) >= 0;
  }

  private void write(Workers workers) throws SQLException, InterruptedException {
    // The stream shows no DDL. The catalogs are at least as new as all that it has shown.
    SourceSchema.Pulse pulse = SourceSchema.pulse(source);
    long committed = awaitWriting();
    pulse.requireSameSchema(planned);
    isBehind = gathered < pulse.logEnd();
    if (!isBehind || gathered >= lastPulse.logEnd()) {
      asOfMillis = Math.max(asOfMillis, (isBehind ? lastPulse : pulse).epochMillis());
    }
    lastPulse = pulse;
    Batch full = batch;
    boolean commits = transaction == null;
    long position = gathered;
    long asOf = asOfMillis;
    long lag = isBehind ? Math.max(1, pulse.epochMillis() - asOf) : 0;
    writing =
        workers.start(() -> {
          full.apply(production);
          if (commits) {
            ledger.advance(production, committed, position, asOf, lag);
          }
          return commits ? position : committed;
        });
    isPartlyWritten = !commits;
    batch = new Batch();
    sinceBatch.reset().start();
  }

  /** Keeps telling the source that its reader lives, and then tells it what it may forget. */
  private long awaitWriting() throws SQLException, InterruptedException {
    while (!writing.isDone()) {
      try {
        writing.get(LONGEST_GAP.toMillis(), TimeUnit.MILLISECONDS);
      } catch (TimeoutException _) {
        stream.forceUpdateStatus();
      } catch (ExecutionException _) {
        break;
      }
    }
    long committed = Workers.await(writing);
    stream.setFlushedLSN(LogSequenceNumber.valueOf(committed));
    stream.setAppliedLSN(LogSequenceNumber.valueOf(committed));
    return committed;
  }
}
