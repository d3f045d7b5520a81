package io.anabranch.simulation;

import com.google.common.base.Splitter;
import io.anabranch.base.DurableFiles;
import io.anabranch.base.Failpoints;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Runs a scenario for many seeds, on every processor. {@code -Dseeds=N} sets how many, {@code
 * -DfirstSeed=N} where they start, {@code -DonlySeeds=A,B} names them, and {@code -Dseed=N} replays
 * one and prints what happens.
 */
public final class Seeds {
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
    judge(
        defaultSeeds,
        scenario,
        seeds -> play(seeds, scenario, Runtime.getRuntime().availableProcessors()),
        mustReach);
  }

  /** Like {@link #run}, in {@link Forks several JVMs}, for a scenario that uses RocksDB. */
  public static void runInForks(
      int defaultSeeds, Class<? extends Consumer<World>> scenario, String... mustReach) {
    judge(defaultSeeds, Forks.create(scenario), seeds -> Forks.play(seeds, scenario), mustReach);
  }

  private static void judge(
      int defaultSeeds,
      Consumer<World> scenario,
      Function<List<Long>, Results> player,
      String... mustReach) {
    Long replayed = Long.getLong("seed");
    if (replayed != null) {
      System.out.println(
          "fingerprint " + once(replayed, scenario, System.out::println).fingerprint());
      return;
    }
    List<Long> seeds = chosen(defaultSeeds);
    Results results = player.apply(seeds);
    System.out.println(results);
    results.require(seeds.size(), mustReach);
  }

  private static List<Long> chosen(int defaultSeeds) {
    String listed = System.getProperty("onlySeeds");
    if (listed != null) {
      return Splitter.on(',').omitEmptyStrings().splitToStream(listed).map(Long::valueOf).toList();
    }
    long first = Long.getLong("firstSeed", 0);
    return LongStream.range(first, first + Integer.getInteger("seeds", defaultSeeds))
        .boxed()
        .toList();
  }

  /** Plays the seeds in this JVM, until enough have failed. */
  static Results play(List<Long> seeds, Consumer<World> scenario, int threads) {
    var total = new AtomicReference<>(Results.NONE);
    try (var pool = Executors.newFixedThreadPool(threads)) {
      for (long seed : seeds) {
        pool.execute(() -> {
          if (!Objects.requireNonNull(total.get()).hasEnoughFailures()) {
            total.accumulateAndGet(attempt(seed, scenario), Results::plus);
          }
        });
      }
    }
    return Objects.requireNonNull(total.get());
  }

  private static Results attempt(long seed, Consumer<World> scenario) {
    try {
      return Results.passed(repeatably(seed, scenario));
    } catch (RuntimeException | Error e) {
      return Results.failed(seed, e);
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
    if (world.isRepeatable()
        && once(seed, scenario, line -> second.add(summary(line))).fingerprint()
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
