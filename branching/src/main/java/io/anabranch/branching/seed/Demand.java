package io.anabranch.branching.seed;

import io.anabranch.base.Scheduler;
import io.anabranch.model.schema.TableId;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Which of the tables that are still to come somebody has asked for. Any thread. */
final class Demand {
  /** Whoever waits asks again more often than this. */
  private static final long WAIT_STANDS_NANOS = Duration.ofSeconds(3).toNanos();

  /** The most urgent comes first. */
  enum Level {
    AWAITED,
    ASKED_EARLIER,
    UNASKED
  }

  private final Scheduler scheduler;
  private final Map<TableId, Long> askedAtNanos = new ConcurrentHashMap<>();

  Demand(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  void ask(TableId table) {
    askedAtNanos.put(table, scheduler.nanos());
  }

  Level of(TableId table) {
    Long asked = askedAtNanos.get(table);
    if (asked == null) {
      return Level.UNASKED;
    }
    return scheduler.nanos() - asked < WAIT_STANDS_NANOS ? Level.AWAITED : Level.ASKED_EARLIER;
  }

  void clear() {
    askedAtNanos.clear();
  }
}
