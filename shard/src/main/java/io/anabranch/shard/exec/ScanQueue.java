package io.anabranch.shard.exec;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.anabranch.base.Scheduler;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.shard.query.MemoryAccount;
import io.anabranch.shard.query.Pass;
import io.anabranch.shard.term.LocalShard;
import io.anabranch.store.Snapshot;
import io.anabranch.store.StoreReader;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Runs scans off the loop. Each database has few slices running at once and the others take turns,
 * so one branch's runaway queries cannot take the threads that the feed and other branches need.
 *
 * <p>Each {@link Kind} has a line of its own, which can always run one slice. So a write never
 * waits for a query, nor a short scan for a long one. Glances are so short that many run at once.
 */
public final class ScanQueue {
  private static final int MAX_OPEN_PER_DATABASE = 2048;
  private static final int RUNNING_PER_DATABASE =
      Math.clamp(Runtime.getRuntime().availableProcessors() / 4, 1, 4);

  private static final int GLANCES = Math.clamp(Runtime.getRuntime().availableProcessors(), 2, 8);

  /** On a cold store a glance mostly waits, and the disk serves many at once. */
  private static final int COLD_GLANCES = 48;

  /** There its waits count as one part in so many of its time. */
  private static final int PARTS_OF_A_WAIT = 10;

  /** What a slice is for. Earlier kinds get a free turn first. */
  enum Kind {
    WRITERS_GLANCE,
    READERS_GLANCE,
    WRITERS_SLICE,
    READERS_SLICE,
    COSTLY_ROW;

    boolean isGlance() {
      return this == WRITERS_GLANCE || this == READERS_GLANCE;
    }
  }

  private static final List<Kind> KINDS = List.of(Kind.values());

  private static final class Line {
    final Deque<Runnable> waiting = new ArrayDeque<>();
    int running;
  }

  private final LocalShard shard;
  private final Multiset<DatabaseId> open = HashMultiset.create();
  private final Map<DatabaseId, Map<Kind, Line>> lines = new HashMap<>();

  public ScanQueue(LocalShard shard) {
    this.shard = shard;
  }

  /** Starts a scan of a snapshot, which it opens and later closes. */
  BackgroundScan open(
      DatabaseId database,
      boolean locks,
      Supplier<Snapshot> rows,
      Function<StoreReader, Pass> scanOf) {
    if (open.count(database) >= MAX_OPEN_PER_DATABASE) {
      throw new SqlException(
          SqlState.INSUFFICIENT_RESOURCES,
          "the database has its limit of "
              + MAX_OPEN_PER_DATABASE
              + " open scans on shard "
              + shard.shard());
    }
    Snapshot snapshot = rows.get();
    try {
      var scan = new BackgroundScan(this, database, locks, snapshot, scanOf.apply(snapshot));
      open.add(database);
      return scan;
    } catch (RuntimeException e) {
      snapshot.close();
      throw e;
    }
  }

  void closed(DatabaseId database) {
    open.remove(database);
  }

  /** Completes on the loop, even after the term, so that the scan can be closed. */
  <T> CompletableFuture<T> run(DatabaseId database, Kind kind, Function<LongSupplier, T> slice) {
    Map<Kind, Line> all = lines.computeIfAbsent(database, _ -> new EnumMap<>(Kind.class));
    Line line = all.computeIfAbsent(kind, _ -> new Line());
    var result = new CompletableFuture<T>();
    line.waiting.add(() ->
        start(kind, slice)
            .whenCompleteAsync(
                (value, failure) -> {
                  line.running--;
                  advance(database, all);
                  if (failure == null) {
                    result.complete(value);
                  } else {
                    result.completeExceptionally(failure);
                  }
                },
                shard.loop()));
    advance(database, all);
    return result;
  }

  private <T> CompletableFuture<T> start(Kind kind, Function<LongSupplier, T> slice) {
    Scheduler scheduler = shard.scheduler();
    boolean waits = kind.isGlance() && shard.isCold();
    Supplier<T> task =
        () ->
            MemoryAccount.LARGE_SCANS.run(
                () -> slice.apply(waits ? workClock() : scheduler::nanos));
    return kind.isGlance() ? scheduler.offloadRead(task) : scheduler.offload(task);
  }

  /** Returns a clock for this thread that a few reads from the disk hardly move. */
  private LongSupplier workClock() {
    Scheduler scheduler = shard.scheduler();
    return () -> scheduler.processorNanos() + scheduler.nanos() / PARTS_OF_A_WAIT;
  }

  private boolean hasRoom(Kind kind, Map<Kind, Line> all) {
    int running = running(all, other -> other.isGlance() == kind.isGlance());
    return running
        < (!kind.isGlance() ? RUNNING_PER_DATABASE : shard.isCold() ? COLD_GLANCES : GLANCES);
  }

  private void advance(DatabaseId database, Map<Kind, Line> all) {
    for (Kind kind : KINDS) {
      Line line = all.get(kind);
      while (line != null && !line.waiting.isEmpty() && (line.running == 0 || hasRoom(kind, all))) {
        line.running++;
        line.waiting.remove().run();
      }
    }
    if (running(all, _ -> true) == 0) {
      lines.remove(database);
    }
  }

  private static int running(Map<Kind, Line> all, Predicate<Kind> counted) {
    int running = 0;
    for (Kind kind : KINDS) {
      Line line = all.get(kind);
      running += line != null && counted.test(kind) ? line.running : 0;
    }
    return running;
  }
}
