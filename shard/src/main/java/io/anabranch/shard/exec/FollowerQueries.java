package io.anabranch.shard.exec;

import static io.anabranch.protocol.DatabaseId.PRODUCTION;

import io.anabranch.base.Failpoints;
import io.anabranch.base.Futures;
import io.anabranch.base.SqlException;
import io.anabranch.net.CallException;
import io.anabranch.net.Mark;
import io.anabranch.protocol.sql.Operation.Source;
import io.anabranch.protocol.sql.Reply;
import io.anabranch.protocol.sql.StatementRequests.FollowerAnswer;
import io.anabranch.protocol.sql.StatementRequests.Queried;
import io.anabranch.protocol.sql.StatementRequests.Statement;
import io.anabranch.protocol.sql.TransactionId;
import io.anabranch.raft.RaftException;
import io.anabranch.shard.query.Compiler;
import io.anabranch.shard.query.Scan;
import io.anabranch.shard.role.Database;
import io.anabranch.shard.term.LocalShard;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Metrics;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Serves short queries of production's newest rows on a follower. Anything else goes back to the
 * leader: another schema, a second page, an error, or a prepared transaction that stays in the way.
 */
public final class FollowerQueries {
  /** A follower that is behind with its queries leaves new ones to the other replicas. */
  private static final int MOST_UNDER_WAY = 512;

  /** A prepared transaction mostly ends within two round trips. */
  private static final int MOST_BARRIERS = 5;

  private final LocalShard shard;
  private final Scans scans;
  private final BooleanSupplier loaded;
  private final Compiler compiler = new Compiler();
  private final Semaphore room = new Semaphore(MOST_UNDER_WAY);
  private final Counter served = Metrics.counter("anabranch.follower.reads", "outcome", "served");
  private final Counter declined =
      Metrics.counter("anabranch.follower.reads", "outcome", "declined");

  /** It answers only while the replica's memory agrees with its store. */
  public FollowerQueries(LocalShard shard, ScanQueue queue, BooleanSupplier loaded) {
    this.shard = shard;
    this.scans = new Scans(shard, queue);
    this.loaded = loaded;
  }

  /** Any thread. */
  public CompletableFuture<FollowerAnswer> query(Statement statement) {
    if (!statement.database().equals(PRODUCTION) || !room.tryAcquire()) {
      declined.increment();
      return CompletableFuture.failedFuture(refusal());
    }
    return afterBarrier(statement, null, 1)
        .whenComplete((answer, _) -> {
          room.release();
          (answer == null || answer.whole() == null ? declined : served).increment();
        })
        .exceptionallyCompose(_ -> CompletableFuture.failedFuture(refusal()));
  }

  private static CallException refusal() {
    return new CallException.NotDelivered("this follower serves no query now");
  }

  /**
   * Takes the prepared transactions that were in the way at the first barrier, if it has passed.
   */
  private CompletableFuture<FollowerAnswer> afterBarrier(
      Statement statement, @Nullable Set<TransactionId> awaited, int barriers) {
    return shard
        .raft()
        .followerBarrier()
        .thenCompose(mark ->
            run(statement, mark, awaited, barriers)
                .exceptionally(failure -> {
                  Throwable cause = Futures.cause(failure);
                  if (cause instanceof RaftException || cause instanceof CallException) {
                    throw refusal();
                  }
                  // The leader gives the client its error. One of this replica's disk is dealt with
                  // here.
                  SqlException _ = shard.report(cause);
                  return new FollowerAnswer(null, mark);
                }));
  }

  private CompletableFuture<FollowerAnswer> run(
      Statement statement, Mark mark, @Nullable Set<TransactionId> awaited, int barriers) {
    try {
      if (!loaded.getAsBoolean()
          || shard.embargo() != null
          || shard.store().appliedIndex() > mark.index()) {
        throw refusal();
      }
      Database database = shard.database(PRODUCTION);
      if (database.schema().version() != statement.schemaVersion()) {
        return decline(mark);
      }
      Compiler.Compiled plan = compiler.compile(PRODUCTION, database.schema(), statement.plan());
      List<Source> sources =
          plan instanceof Compiler.Linked linked
              ? linked.links().stream().map(link -> link.read().plan().source()).toList()
              : List.of(((Compiler.OnTable) plan).plan().source());
      if (sources.stream().anyMatch(source -> Queries.isUnusual(source, database, shard.store()))) {
        return decline(mark);
      }
      Set<TransactionId> inTheWay = preparedWriters(statement, sources, awaited);
      if (inTheWay.isEmpty()) {
        return read(statement, plan, mark);
      }
      return barriers < MOST_BARRIERS
          ? afterBarrier(statement, inTheWay, barriers + 1)
          : decline(mark);
    } catch (RuntimeException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  /** One may be visible on another shard already, and must not seem to come undone here. */
  private Set<TransactionId> preparedWriters(
      Statement statement, List<Source> sources, @Nullable Set<TransactionId> among) {
    var writers = new HashSet<TransactionId>();
    shard
        .state()
        .prepared()
        .all()
        .forEach((id, prepared) -> {
          if ((among == null || among.contains(id))
              && sources.stream()
                  .anyMatch(source -> prepared.mayMeet(source, statement.arguments()))) {
            writers.add(id);
          }
        });
    return writers;
  }

  private CompletableFuture<FollowerAnswer> read(
      Statement statement, Compiler.Compiled plan, Mark mark) {
    Failpoints.reach("read.follower");
    long stamp =
        shard.versions().lowestCurrentStamp(shard.state().stamp(), shard.store().appliedIndex());
    View view = scans.present(PRODUCTION);
    Scan.Slice whole =
        plan instanceof Compiler.Linked linked
            ? scans.linkedAtOnce(statement, linked, null)
            : scans.atOnce(view, shard.store(), statement, (Compiler.OnTable) plan, null);
    if (whole != null) {
      return CompletableFuture.completedFuture(answer(whole, stamp, mark));
    }
    BackgroundScan scan =
        plan instanceof Compiler.Linked linked
            ? scans.linked(statement, linked, null)
            : scans.scan(view, statement, (Compiler.OnTable) plan, null);
    return scan.next()
        .thenApply(slice -> {
          scan.close();
          return slice.more() ? new FollowerAnswer(null, mark) : answer(slice, stamp, mark);
        });
  }

  private static FollowerAnswer answer(Scan.Slice whole, long stamp, Mark mark) {
    var page = new Reply.Page(whole.results(), 0, List.of(), null, false);
    return new FollowerAnswer(new Queried(page, stamp), mark);
  }

  private static CompletableFuture<FollowerAnswer> decline(Mark mark) {
    return CompletableFuture.completedFuture(new FollowerAnswer(null, mark));
  }
}
