package io.anabranch.catalog.drive;

import io.anabranch.base.Scheduler;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.Collectors;

/** Adds up the time of a task's steps, for the log. One thread. */
final class Laps {
  private final Scheduler scheduler;
  private final Map<String, Duration> byStep = new LinkedHashMap<>();
  private long lastNanos;

  Laps(Scheduler scheduler) {
    this.scheduler = scheduler;
    lastNanos = scheduler.nanos();
  }

  /** Counts the time since the last step for this one. */
  void ended(String step) {
    long now = scheduler.nanos();
    byStep.merge(step, Duration.ofNanos(now - lastNanos), Duration::plus);
    lastNanos = now;
  }

  @Override
  public String toString() {
    return byStep.entrySet().stream()
        .map(lap -> lap.getValue().toMillis() + " to " + lap.getKey())
        .collect(Collectors.joining(", "));
  }
}
