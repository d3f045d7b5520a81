package io.anabranch.simulation;

import io.anabranch.base.DurableFiles;
import io.anabranch.base.Failpoints;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Runs a scenario for many seeds, on every processor. {@code -Dseeds=N} sets how many, {@code
 * -DfirstSeed=N} where they start, and {@code -Dseed=N} replays one and prints what happens.
 */
public final class Seeds {
  private static final int FAILURES_SHOWN = Integer.getInteger("failures", 10);
  private static final int SUMMARY_CHARACTERS = 120;

  static {
    Failpoints.listen(name -> {
      World world = World.current();
      if (world != null && world.running != null) {
        world.trace(() -> "reaches " + name);
        world.running.reach(name);
      }
    });
  }

  private Seeds() {}

  /** Fails if any seed does, or if the seeds together never reached one of the given counts. */
  public static void run(int defaultSeeds, Consumer<World> scenario, String... mustReach) {
    Long replayed = Long.getLong("seed");
    if (replayed != null) {
      System.out.println(
          "fingerprint " + once(replayed, scenario, System.out::println).fingerprint());
      return;
    }
    long first = Long.getLong("firstSeed", 0);
    int seeds = Integer.getInteger("seeds", defaultSeeds);
    var failures = new ConcurrentSkipListMap<Long, Throwable>();
    var counts = new ConcurrentSkipListMap<String, Long>();
    var fingerprints = new AtomicLong();
    try (var pool = Executors.newFixedThreadPool(Runtime.getRuntime().availableProcessors())) {
      java.util.stream.LongStream.range(first, first + seeds)
          .forEach(seed ->
              pool.execute(() -> {
                try {
                  if (failures.size() < FAILURES_SHOWN) {
                    World world = repeatably(seed, scenario);
                    fingerprints.addAndGet(world.fingerprint());
                    world.counts().forEach((what, count) -> counts.merge(what, count, Long::sum));
                  }
                } catch (RuntimeException | Error e) {
                  failures.put(seed, e);
                }
              }));
    }
    System.out.println(seeds + " seeds, fingerprint " + fingerprints + ", reached " + counts);
    if (!failures.isEmpty()) {
      String lines =
          failures.entrySet().stream()
              .map(failure -> "-Dseed=" + failure.getKey() + " " + failure.getValue())
              .collect(Collectors.joining("\n"));
      throw new AssertionError("seeds failed:\n" + lines, failures.firstEntry().getValue());
    }
    for (String what : mustReach) {
      if (!counts.containsKey(what)) {
        throw new AssertionError("no seed reached: " + what);
      }
    }
  }

  /** Runs some seeds twice, because a failure that cannot be replayed is of little use. */
  private static World repeatably(long seed, Consumer<World> scenario) {
    if (seed % Integer.getInteger("repeatEvery", 50) != 0) {
      return once(seed, scenario, null);
    }
    var first = new ArrayList<String>();
    var second = new ArrayList<String>();
    World world = once(seed, scenario, line -> first.add(summary(line)));
    if (once(seed, scenario, line -> second.add(summary(line))).fingerprint()
        != world.fingerprint()) {
      int at =
          Arrays.mismatch(
              first.stream().map(Seeds::clock).toArray(),
              second.stream().map(Seeds::clock).toArray());
      throw new AssertionError(
          "two runs of the seed differ: " + around(first, at) + " against " + around(second, at));
    }
    return world;
  }

  private static String summary(String line) {
    return line.substring(0, Math.min(line.length(), SUMMARY_CHARACTERS));
  }

  private static String clock(String line) {
    return line.substring(0, line.indexOf(' '));
  }

  private static List<String> around(List<String> lines, int at) {
    return lines.stream().skip(Math.max(0, at - 2)).limit(3).toList();
  }

  private static World once(
      long seed, Consumer<World> scenario, @Nullable Consumer<String> tracer) {
    try {
      Path folder = Files.createTempDirectory("anabranch-simulation");
      try {
        var world = new World(seed, folder, tracer);
        scenario.accept(world);
        return world;
      } finally {
        DurableFiles.delete(folder);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
