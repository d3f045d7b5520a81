package io.anabranch.base.worker;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.base.Suppliers;
import com.google.common.primitives.Longs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Keeps bulk work from using up a container's processor quota. Linux stops all of a control group
 * for the rest of a period once it has, whatever the priority of the thread that did. Any thread.
 */
final class Quota {
  /** Work rests while the whole group uses more than this share. */
  private static final double SHARE = 0.75;

  /** What it may save up, as time at the full quota. A period is usually ten times as long. */
  private static final long BURST_NANOS = Duration.ofMillis(10).toNanos();

  /** A task asks after each millisecond of work, so it keeps a twentieth of its speed. */
  private static final Duration REST = Duration.ofMillis(20);

  private static final long NANOS_BETWEEN_READINGS = Duration.ofMillis(2).toNanos();

  /** A control group's limit, and the file that counts its use in units of so many nanoseconds. */
  private record Limit(double processors, Path usage, long unitNanos) {}

  private final Path root;
  private final LongSupplier clock;
  private final Supplier<Optional<Limit>> limit =
      Suppliers.memoizeWithExpiration(this::tightest, Duration.ofSeconds(10));
  private long readAt;
  private long usedNanos;
  private double creditNanos;

  Quota(Path root, LongSupplier clock) {
    this.root = root;
    this.clock = clock;
    readAt = clock.getAsLong();
  }

  Duration restOwed() {
    return limit.get().filter(this::isSpent).isPresent() ? REST : Duration.ZERO;
  }

  private synchronized boolean isSpent(Limit limit) {
    long now = clock.getAsLong();
    if (now - readAt >= NANOS_BETWEEN_READINGS) {
      long used = numbers(limit.usage()).stream().findFirst().orElse(0L) * limit.unitNanos();
      double most = limit.processors() * BURST_NANOS;
      double earned = SHARE * limit.processors() * (now - readAt);
      creditNanos = Math.clamp(creditNanos + earned - (used - usedNanos), -most, most);
      usedNanos = used;
      readAt = now;
    }
    return creditNanos < 0;
  }

  /** Looks at this process's group and those above it, in either version of control groups. */
  private Optional<Limit> tightest() {
    Path groups = root.resolve("sys/fs/cgroup");
    var limits = new ArrayList<Limit>();
    for (String line : read(root.resolve("proc/self/cgroup")).lines().toList()) {
      List<String> parts = Splitter.on(':').limit(3).splitToList(line);
      for (Path group = Path.of(parts.get(2)); group != null; group = group.getParent()) {
        if (parts.get(1).isEmpty()) {
          Path folder = Path.of(groups + "/" + group);
          limit(numbers(folder.resolve("cpu.max")), folder.resolve("cpu.stat"), 1000)
              .ifPresent(limits::add);
        } else if (Splitter.on(',').splitToList(parts.get(1)).contains("cpu")) {
          Path folder = Path.of(groups + "/cpu" + group);
          limit(
                  numbers(folder.resolve("cpu.cfs_quota_us"), folder.resolve("cpu.cfs_period_us")),
                  Path.of(groups + "/cpuacct" + group, "cpuacct.usage"),
                  1)
              .ifPresent(limits::add);
        }
      }
    }
    return limits.stream().min(Comparator.comparingDouble(Limit::processors));
  }

  private static Optional<Limit> limit(List<Long> quotaAndPeriod, Path usage, long unitNanos) {
    return quotaAndPeriod.size() == 2 && quotaAndPeriod.getFirst() > 0
        ? Optional.of(
            new Limit(
                (double) quotaAndPeriod.getFirst() / quotaAndPeriod.getLast(), usage, unitNanos))
        : Optional.empty();
  }

  private static List<Long> numbers(Path... files) {
    return Stream.of(files)
        .flatMap(file -> Splitter.on(CharMatcher.whitespace()).splitToStream(read(file)))
        .flatMap(word -> Stream.ofNullable(Longs.tryParse(word)))
        .toList();
  }

  /** A group without a limit may lack the file. */
  private static String read(Path file) {
    try {
      return Files.readString(file);
    } catch (IOException _) {
      return "";
    }
  }
}
