package io.anabranch.simulation;

import io.anabranch.base.DurableFiles;
import io.anabranch.base.Failpoints;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Runs a scenario for many seeds, on every processor. {@code -Dseeds=N} sets how many, {@code
 * -DfirstSeed=N} where they start, and {@code -Dseed=N} replays one and prints what happens.
 */
public final class Seeds {
  private static final int FAILURES_SHOWN = 10;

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
      System.out.println("fingerprint " + once(replayed, scenario, true).fingerprint());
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
    World world = once(seed, scenario, false);
    if (seed % 20 == 0 && once(seed, scenario, false).fingerprint() != world.fingerprint()) {
      throw new AssertionError("two runs of the seed differ");
    }
    return world;
  }

  private static World once(long seed, Consumer<World> scenario, boolean tracing) {
    try {
      Path folder = Files.createTempDirectory("anabranch-simulation");
      try {
        var world = new World(seed, folder, tracing);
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
