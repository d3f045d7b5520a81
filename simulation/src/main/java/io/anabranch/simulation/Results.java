package io.anabranch.simulation;

import com.google.common.base.Throwables;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** What some seeds came to. No order of adding them up changes it. */
record Results(
    int passed,
    long fingerprint,
    NavigableMap<String, Long> counts,
    NavigableMap<Long, Failure> failures) {
  static final Results NONE = new Results(0, 0, new TreeMap<>(), new TreeMap<>());
  private static final int FAILURES_SHOWN = Integer.getInteger("failures", 10);

  record Failure(String summary, String stackTrace) {}

  static Results passed(World world) {
    return new Results(1, world.fingerprint(), new TreeMap<>(world.counts()), NONE.failures);
  }

  static Results failed(long seed, Throwable cause) {
    var failures = new TreeMap<Long, Failure>();
    failures.put(seed, new Failure(cause.toString(), Throwables.getStackTraceAsString(cause)));
    return new Results(0, 0, NONE.counts, failures);
  }

  Results plus(Results other) {
    var allCounts = new TreeMap<>(counts);
    other.counts.forEach((what, count) -> allCounts.merge(what, count, Long::sum));
    var allFailures = new TreeMap<>(failures);
    allFailures.putAll(other.failures);
    return new Results(
        passed + other.passed, fingerprint + other.fingerprint, allCounts, allFailures);
  }

  boolean hasEnoughFailures() {
    return failures.size() >= FAILURES_SHOWN;
  }

  /** Fails unless so many seeds passed, and together reached each of the counts. */
  void require(int seeds, String... mustReach) {
    if (!failures.isEmpty()) {
      String lines =
          failures.entrySet().stream()
              .map(failure -> "-Dseed=" + failure.getKey() + " " + failure.getValue().summary())
              .collect(Collectors.joining("\n"));
      throw new AssertionError(
          "seeds failed:\n"
              + lines
              + "\nthe first in "
              + failures.firstEntry().getValue().stackTrace());
    }
    if (passed != seeds) {
      throw new AssertionError("only " + passed + " of " + seeds + " seeds ran");
    }
    for (String what : mustReach) {
      if (!counts.containsKey(what)) {
        throw new AssertionError("no seed reached: " + what);
      }
    }
  }

  @Override
  public String toString() {
    return passed + " seeds passed, fingerprint " + fingerprint + ", reached " + counts;
  }
}
