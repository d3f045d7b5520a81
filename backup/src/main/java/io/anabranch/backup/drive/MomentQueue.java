package io.anabranch.backup.drive;

import io.anabranch.base.Scheduler;
import io.anabranch.base.SqlException;
import io.anabranch.net.CallException;
import io.anabranch.protocol.Moment;
import io.anabranch.protocol.MomentMaker;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Fixes a moment each second, whether or not the store works, and holds them until they are saved.
 */
final class MomentQueue {
  private static final Duration PERIOD = Duration.ofSeconds(1);

  /** Past this, every other one is let go. */
  private static final int MOST_WAITING = 3600;

  /** A moment, and the catalog's part of it. */
  record Entry(long number, Moment moment, BackupHost.Records records) {}

  private final MomentMaker maker;
  private final Scheduler scheduler;
  private final BackupHost host;
  private final List<Entry> waiting = new ArrayList<>();
  private volatile @Nullable String problem;
  private long made;

  MomentQueue(MomentMaker maker, Scheduler scheduler, BackupHost host) {
    this.maker = maker;
    this.scheduler = scheduler;
    this.host = host;
  }

  /** Takes one period. */
  void step() {
    CompletableFuture<Void> next = scheduler.after(PERIOD);
    try {
      maker.begin();
      for (Moment moment : maker.takeSealed()) {
        host.records(moment.schemaVersion())
            .ifPresent(records -> add(new Entry(++made, moment, records)));
      }
      problem = null;
    } catch (CallException | SqlException e) {
      problem = "no moment can be fixed on all shards: " + e.getMessage();
    }
    scheduler.await(next);
  }

  Optional<String> problem() {
    return Optional.ofNullable(problem);
  }

  private synchronized void add(Entry entry) {
    if (waiting.size() == MOST_WAITING) {
      for (int place = MOST_WAITING - 1; place > 0; place -= 2) {
        waiting.remove(place);
      }
    }
    waiting.add(entry);
  }

  synchronized List<Entry> waiting() {
    return List.copyOf(waiting);
  }

  synchronized void removeThrough(Entry last) {
    waiting.removeIf(entry -> entry.number() <= last.number());
  }
}
