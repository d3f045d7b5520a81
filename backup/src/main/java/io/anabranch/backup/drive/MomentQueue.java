package io.anabranch.backup.drive;

import io.anabranch.backup.archive.Index;
import io.anabranch.base.Bytes;
import io.anabranch.base.Scheduler;
import io.anabranch.base.SqlException;
import io.anabranch.base.Wire;
import io.anabranch.net.CallException;
import io.anabranch.protocol.Moment;
import io.anabranch.protocol.MomentMaker;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Fixes a moment each second, whether or not the store works, and holds them until they are saved.
 */
final class MomentQueue {
  private static final Duration PERIOD = Duration.ofSeconds(1);

  /** Past either limit, every other one is let go. The first holds a day with no lapse. */
  private static final int MOST_WAITING = 12_000;

  private static final int MOST_POSITIONS = 400_000;

  /** Older ones share their counters, which then only skip some values after a restore. */
  private static final int WITH_OWN_COUNTERS = 4;

  /** A moment, its encoded counters, and the catalog's part of it. */
  record Entry(long number, Moment moment, Bytes counters, BackupHost.Records records) {}

  private record Waiting(long number, Moment moment, BackupHost.Records records) {}

  private final MomentMaker maker;
  private final Scheduler scheduler;
  private final BackupHost host;
  private final List<Waiting> waiting = new ArrayList<>();
  private final NavigableMap<Long, Map<Long, Long>> ownCounters = new TreeMap<>();
  private final Map<Long, Long> sharedCounters = new TreeMap<>();

  /** By their moments' times. A large commit may keep a moment unsealed while users change. */
  private final Map<Instant, BackupHost.Records> recordsAtBegin = new HashMap<>();

  private volatile @Nullable String problem;
  private long made;
  private long stride = 1;

  MomentQueue(MomentMaker maker, Scheduler scheduler, BackupHost host) {
    this.maker = maker;
    this.scheduler = scheduler;
    this.host = host;
  }

  /** Takes one period. */
  void step() {
    CompletableFuture<Void> next = scheduler.after(PERIOD);
    try {
      maker
          .begin()
          .ifPresent(begun ->
              host.records(begun.schemaVersion())
                  .ifPresent(records -> recordsAtBegin.put(begun.time(), records)));
      maker.takeSealed().forEach(this::sealed);
      recordsAtBegin.keySet().retainAll(maker.unsealedTimes());
      problem = null;
    } catch (CallException | SqlException e) {
      problem = "no moment can be fixed on all shards: " + e.getMessage();
    }
    scheduler.await(next);
  }

  Optional<String> problem() {
    return Optional.ofNullable(problem);
  }

  private void sealed(Moment moment) {
    BackupHost.Records then = recordsAtBegin.get(moment.time());
    if (then != null) {
      // The logs through a moment may hold ids that were given out after it.
      host.records(moment.schemaVersion())
          .ifPresent(now -> add(moment, new BackupHost.Records(now.lastNumber(), then.encoded())));
    }
  }

  synchronized void add(Moment moment, BackupHost.Records records) {
    if (waiting.size() >= Math.min(MOST_WAITING, MOST_POSITIONS / moment.positions().size())) {
      stride *= 2;
    }
    waiting.removeIf(entry -> entry.number() % stride != 0);
    waiting.add(new Waiting(++made, moment.withoutCounters(), records));
    ownCounters.put(made, moment.counters());
    if (ownCounters.size() > WITH_OWN_COUNTERS) {
      ownCounters
          .pollFirstEntry()
          .getValue()
          .forEach((id, value) -> sharedCounters.merge(id, value, Math::max));
    }
  }

  synchronized List<Entry> waiting() {
    Bytes shared = encode(sharedCounters);
    return waiting.stream()
        .map(entry ->
            new Entry(
                entry.number(),
                entry.moment(),
                Optional.ofNullable(ownCounters.get(entry.number()))
                    .map(MomentQueue::encode)
                    .orElse(shared),
                entry.records()))
        .toList();
  }

  private static Bytes encode(Map<Long, Long> counters) {
    return Wire.encode(Index.Counters.class, new Index.Counters(counters));
  }

  synchronized void removeThrough(Entry last) {
    waiting.removeIf(entry -> entry.number() <= last.number());
    stride = 1;
  }
}
