package io.anabranch.catalog.drive;

import com.google.common.collect.Comparators;
import io.anabranch.base.Scheduler;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/**
 * Counts how long things have been seen to live. A date proves nothing, since a clock may jump.
 * Leaders count in short steps, and log the count now and then. Whatever is missed only keeps a
 * thing longer.
 */
final class AgeCounter<K> {
  /** How often {@link #tick} is to be called. */
  static final Duration PERIOD = Duration.ofSeconds(1);

  /** A longer gap between two ticks is a pause or a jump of the clock, and counts as this. */
  private static final Duration LONGEST_STEP = PERIOD.multipliedBy(2);

  /** A change of leader loses at most this share of a lifetime, or one period. */
  private static final int SAVES_PER_LIFETIME = 200;

  private final Scheduler scheduler;
  private final Map<K, Duration> ages = new HashMap<>();
  private long tickedNanos;

  AgeCounter(Scheduler scheduler) {
    this.scheduler = scheduler;
    this.tickedNanos = scheduler.nanos();
  }

  /** Ages what is being counted, and forgets all but the living. */
  void tick(Set<K> living) {
    long nanos = scheduler.nanos();
    Duration step = Duration.ofNanos(Math.clamp(nanos - tickedNanos, 0, LONGEST_STEP.toNanos()));
    tickedNanos = nanos;
    ages.keySet().retainAll(living);
    ages.replaceAll((_, age) -> age.plus(step));
  }

  /** Returns a thing's age, which is counted on from the logged one. */
  Duration ageOf(K thing, Duration logged) {
    return ages.computeIfAbsent(thing, _ -> logged);
  }

  static boolean isWorthLogging(Duration age, Duration logged, Duration lifetime) {
    Duration saveEvery = Comparators.max(PERIOD, lifetime.dividedBy(SAVES_PER_LIFETIME));
    return logged.compareTo(lifetime) < 0 && age.minus(logged).compareTo(saveEvery) >= 0;
  }
}
