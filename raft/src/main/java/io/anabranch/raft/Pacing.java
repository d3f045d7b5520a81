package io.anabranch.raft;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * The messages that are on their way to one follower, and whether another may leave.
 *
 * <p>A packet costs far more than the entries in it. So a follower gets messages at once only up to
 * a rate. Beyond it they wait for the answer to the last, and grow with the load.
 */
final class Pacing {
  /** The rate up to which a follower gets messages at once. */
  enum Pace {
    /** Saving a processor's time is worth no wait while others stand idle. */
    PROMPT(Duration.ofNanos(500_000)),

    /**
     * Its gap is also the most that an entry waits for a distant follower, if others keep coming.
     */
    BATCHED(Duration.ofMillis(5)),

    /** That of one of the {@link Spares}. */
    SPARE(Duration.ofMillis(25));

    private final long gapNanos;

    Pace(Duration gap) {
      gapNanos = gap.toNanos();
    }
  }

  private static final int SAVED_GAPS = 3;

  /** A longer trip is an outage, and says no more of the next. */
  private static final long LONGEST_TRIP_NANOS = Duration.ofMillis(200).toNanos();

  private static final long LEAST_SLACK_NANOS = Duration.ofMillis(2).toNanos();
  private static final int TRIPS_AVERAGED = 8;

  /** A message, with the index or the serial that ends its trip. */
  private record Flight(long end, long sentNanos) {}

  private final Deque<Flight> entries = new ArrayDeque<>();
  private final Deque<Flight> questions = new ArrayDeque<>();
  private long nextNanos;
  private long tripNanos;
  private long deviationNanos;

  Pacing(long nowNanos) {
    nextNanos = nowNanos - SAVED_GAPS * Pace.SPARE.gapNanos;
  }

  /** A {@linkplain Spares spare} goes by the rate alone. */
  boolean allows(Pace pace, long nowNanos) {
    return nowNanos - nextNanos >= 0
        || (pace != Pace.SPARE && entries.isEmpty() && questions.isEmpty());
  }

  void sentEntries(long lastIndex, Pace pace, long nowNanos) {
    entries.add(new Flight(lastIndex, nowNanos));
    charge(pace, nowNanos);
  }

  /** Notes a message without entries, for which reads wait. */
  void sentQuestion(long serial, Pace pace, long nowNanos) {
    questions.add(new Flight(serial, nowNanos));
    charge(pace, nowNanos);
  }

  void answered(long serial, long syncedIndex, long nowNanos) {
    land(questions, serial, nowNanos);
    land(entries, syncedIndex, nowNanos);
  }

  void forgetEntries() {
    entries.clear();
  }

  /** Counts the messages with entries that the follower has yet to sync. */
  int unsynced() {
    return entries.size();
  }

  /** Returns the recent mean time to an answer, or 0 before the first. */
  long tripNanos() {
    return tripNanos;
  }

  /** Returns a time that few of its trips take. */
  long longTripNanos() {
    return tripNanos + Math.max(LEAST_SLACK_NANOS, 4 * deviationNanos);
  }

  /** Returns the age of the oldest message that is not answered. */
  long owedNanos(long nowNanos) {
    return Math.max(age(entries, nowNanos), age(questions, nowNanos));
  }

  private static long age(Deque<Flight> flights, long nowNanos) {
    return flights.isEmpty() ? 0 : nowNanos - flights.element().sentNanos();
  }

  private void charge(Pace pace, long nowNanos) {
    long gap = pace.gapNanos;
    nextNanos = nowNanos + Math.clamp(nextNanos - nowNanos, -SAVED_GAPS * gap, 0) + gap;
  }

  private void land(Deque<Flight> flights, long reached, long nowNanos) {
    while (!flights.isEmpty() && flights.element().end() <= reached) {
      long took = Math.min(nowNanos - flights.remove().sentNanos(), LONGEST_TRIP_NANOS);
      tripNanos = tripNanos == 0 ? took : tripNanos + (took - tripNanos) / TRIPS_AVERAGED;
      deviationNanos += (Math.abs(took - tripNanos) - deviationNanos) / TRIPS_AVERAGED;
    }
  }
}
