package io.anabranch.protocol.client;

import static java.util.concurrent.Future.State.FAILED;
import static java.util.concurrent.Future.State.SUCCESS;

import com.google.common.collect.Maps;
import io.anabranch.base.AbsentTable;
import io.anabranch.base.SqlException;
import io.anabranch.model.schema.IndexId;
import io.anabranch.model.schema.Schema;
import io.anabranch.protocol.sql.Arguments;
import io.anabranch.protocol.sql.Begun;
import io.anabranch.protocol.sql.StampRequests;
import io.anabranch.protocol.sql.StampRequests.Fence;
import io.anabranch.protocol.sql.StampRequests.Fenced;
import io.anabranch.protocol.sql.StampRequests.ReadAt;
import io.anabranch.protocol.sql.StampRequests.ReadStamp;
import io.anabranch.protocol.sql.StampRequests.Stamp;
import io.anabranch.protocol.sql.StampRequests.Writers;
import io.anabranch.protocol.sql.StatementRequests;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.Predicate;

/**
 * One instant of a database, as of which any number of queries can read. Its shards keep their rows
 * of that instant until it is closed. It is for one thread.
 */
public final class ReadPoint implements AutoCloseable {
  /** How long a statement waits for a shard that it may turn out not to read. */
  private static final Duration WAIT_FOR_UNNEEDED = Duration.ofSeconds(1);

  private final ShardSession session;
  private final ClusterClient cluster;
  private final Cancellation cancellation;
  private final SortedSet<Integer> shards;
  private final Map<Integer, CompletableFuture<Stamp>> confirmations = new TreeMap<>();
  private final Map<Integer, CompletableFuture<Fenced>> fences = new TreeMap<>();

  /** An index that each shard's log had reached before any was asked for its stamp. */
  private final Map<Integer, Long> logIndexes = new TreeMap<>();

  private final Set<Integer> read = new HashSet<>();
  private final Set<Long> pauses = new HashSet<>();

  /** The shards that had not fenced the stamp when reading began. */
  private final Set<Integer> unfixed = new HashSet<>();

  private long stamp = ReadAt.NEWEST;
  private boolean oneShard;
  private boolean closed;

  private ReadPoint(ShardSession session, Set<Integer> shards) {
    this.session = session;
    this.cluster = session.cluster();
    this.cancellation = session.cancellation();
    this.shards = new TreeSet<>(shards);
  }

  /** Returns a point that the shard chooses at the first query, which saves a round trip. */
  static ReadPoint ofOneShard(ShardSession session, int shard) {
    var point = new ReadPoint(session, Set.of(shard));
    point.oneShard = true;
    return point;
  }

  /**
   * Returns a point that is at least as new as each needed shard's confirmed stamp.
   *
   * @param possible the shards that may be read, the needed ones included
   */
  static ReadPoint ofShards(
      ShardSession session,
      Set<Integer> needed,
      Set<Integer> possible,
      IntFunction<ReadStamp> request) {
    var point = new ReadPoint(session, possible);
    ClusterClient cluster = session.cluster();
    if (possible.size() > 1) {
      possible.forEach(shard -> point.logIndexes.put(shard, cluster.logIndex(shard)));
    }
    for (int shard : point.shards) {
      point.confirmations.put(shard, cluster.router().call(shard, request.apply(shard)));
    }
    try {
      new TreeSet<>(needed).forEach(point::confirmedStamp);
      List<CompletableFuture<Stamp>> calls = List.copyOf(point.confirmations.values());
      if (needed.size() < possible.size()) {
        cluster.awaitAtMost(WAIT_FOR_UNNEEDED, calls);
      }
      point.choose(
          calls.stream()
              .filter(call -> call.isDone() && !call.isCompletedExceptionally())
              .mapToLong(call -> call.resultNow().value())
              .max()
              .orElse(0));
      return point;
    } catch (RuntimeException e) {
      point.close();
      throw e;
    }
  }

  /**
   * Closes this point and fails if a shard has yet to get a table, or to finish an index, that will
   * be read.
   */
  ReadPoint requireFinished(Predicate<IndexId> read) {
    for (CompletableFuture<Stamp> call : confirmations.values()) {
      if (call.state() == FAILED && AbsentTable.caused(call.exceptionNow())) {
        close();
        cancellation.await(call);
      }
    }
    if (confirmations.values().stream()
        .filter(call -> call.state() == SUCCESS)
        .anyMatch(call -> call.resultNow().unfinishedIndexes().stream().anyMatch(read))) {
      close();
      throw StatementRequests.indexUnfinished();
    }
    return this;
  }

  /** Returns whether a needed shard may have tables still to come. */
  boolean mayLackTables(int shard) {
    return Objects.requireNonNull(confirmations.get(shard)).resultNow().mayLackTables();
  }

  long stamp() {
    return stamp;
  }

  /**
   * Returns whether a branch's snapshot at this point shows each of production's transactions
   * whole.
   */
  public boolean standsAtOneCut() {
    return shards.size() == 1 || (pauses.size() == 1 && !pauses.contains(0L));
  }

  /** Returns whether a shard was too late for it, so that a read there would need a new point. */
  public boolean lacksShards() {
    return !unfixed.isEmpty();
  }

  boolean wasRead() {
    return !read.isEmpty();
  }

  boolean covers(int shard) {
    return shards.contains(shard);
  }

  /** Returns what a query must tell a shard to read as of this point. */
  ReadAt on(int shard) {
    if (closed || !shards.contains(shard)) {
      throw new IllegalStateException("the read point is closed, or not for shard " + shard);
    }
    // A shard that answered too late may hold earlier commits above the stamp, or later ones in it.
    if (!oneShard && (confirmedStamp(shard) > stamp || unfixed.contains(shard))) {
      throw tooLate(shard);
    }
    read.add(shard);
    return new ReadAt(
        stamp,
        oneShard,
        List.copyOf(Maps.filterValues(confirmations, call -> call.state() == SUCCESS).keySet()));
  }

  /** Returns what a shard needs to lock rows that a query has found there as of this point. */
  public Begun foundOn(int shard) {
    return new Begun.ByQuery(stampToLockAt(shard));
  }

  /** Makes a statement that locks find its rows as of this point, unless a query has found them. */
  Map<Integer, Arguments> findingRows(Map<Integer, Arguments> routed) {
    var begun = new TreeMap<>(routed);
    begun.replaceAll((shard, arguments) ->
        arguments.isEmpty() || arguments.begun() != null
            ? arguments
            : arguments.begun(new Begun.AtStamp(stampToLockAt(shard))));
    return begun;
  }

  /** A point of one shard also shows commits above its stamp, whose moves would count twice. */
  private long stampToLockAt(int shard) {
    if (oneShard) {
      throw new IllegalStateException("the read point is only for queries");
    }
    return on(shard).stamp();
  }

  /**
   * Keeps every commit that starts from now on out of this point, and fails now, rather than at a
   * later read, if a shard that is not read yet has another schema at this point. Each shard swaps
   * at a stamp of its own, so the shards read so far prove nothing.
   */
  void requireSchema(DatabaseClient database, long schemaVersion) {
    if (stamp == ReadAt.NEWEST) {
      var request = new ReadStamp(database.id(), schemaVersion, null);
      choose(cancellation.await(cluster.router().call(shards.first(), request)).value());
    }
    sendFences(database, schemaVersion);
    Maps.filterKeys(fences, shard -> !read.contains(shard))
        .forEach((shard, fence) -> {
          Fenced fenced = cancellation.await(fence);
          pauses.add(fenced.pausedAt());
          Schema other = fenced.otherSchema();
          if (other != null) {
            throw other.version() > schemaVersion
                ? new StaleSchemaException(database.learn(other))
                : StampRequests.tooOld(shard);
          }
        });
  }

  /**
   * Fixes the instant on all its shards before any is read. A shard that fenced the stamp only in
   * its turn would meanwhile give it to commits that follow ones which another shard leaves out.
   * Closes this point if it fails.
   */
  ReadPoint fixed(DatabaseClient database, long schemaVersion) {
    if (shards.size() <= 1) {
      return this;
    }
    try {
      sendFences(database, schemaVersion);
      fences.values().forEach(cancellation::await);
    } catch (RuntimeException e) {
      close();
      throw e;
    }
    unfixed.addAll(shards);
    unfixed.removeAll(fences.keySet());
    return this;
  }

  /** Returns who may have written on each shard while this point was being fixed. */
  SortedMap<Integer, Writers> recentWriters() {
    var writers = new TreeMap<Integer, Writers>();
    fences.forEach((shard, fence) -> {
      Writers named = fence.resultNow().writers();
      if (named != null) {
        writers.put(shard, named);
      }
    });
    return writers;
  }

  private void sendFences(DatabaseClient database, long schemaVersion) {
    for (int shard : shards) {
      CompletableFuture<Stamp> confirmation = confirmations.get(shard);
      if (!read.contains(shard) && (confirmation == null || confirmation.state() == SUCCESS)) {
        var request = new Fence(database.id(), stamp, schemaVersion, logIndexes.get(shard));
        fences.computeIfAbsent(shard, _ -> cluster.router().call(shard, request));
      }
    }
  }

  @Override
  public void close() {
    if (!closed) {
      closed = true;
      confirmations.values().forEach(call -> call.cancel(false));
      if (stamp != ReadAt.NEWEST) {
        cluster.keepAlives().removeStamp(shards, stamp);
      }
    }
  }

  private boolean hasAnswered(int shard) {
    return Objects.requireNonNull(confirmations.get(shard)).state() == SUCCESS;
  }

  private SqlException tooLate(int shard) {
    session.awaitNextTime(unfixed.stream().filter(this::hasAnswered).toList());
    return StampRequests.tooOld(shard);
  }

  private long confirmedStamp(int shard) {
    return cancellation.await(Objects.requireNonNull(confirmations.get(shard))).value();
  }

  /** Sets the stamp, once. */
  void choose(long chosen) {
    stamp = chosen;
    cluster.keepAlives().addStamp(shards, chosen);
    // What this gateway commits from now on comes after the point, even on a shard not yet read.
    cluster.sawStamp(chosen + 1);
  }
}
