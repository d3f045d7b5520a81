package io.anabranch.simulation;

import io.anabranch.base.DurableFiles;
import io.anabranch.base.version.Release;
import io.anabranch.base.version.VersionGate;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One run's clock, chance and queue of events. Everything in a run happens on one thread, in an
 * order that only the seed decides.
 */
public final class World {
  private final List<String> expectedErrors = new ArrayList<>();
  private static final ThreadLocal<World> CURRENT = new ThreadLocal<>();

  static {
    // All simulated nodes ask one gate, so they run as a cluster whose upgrade is finished.
    VersionGate gate = VersionGate.unsaved(Release.VERSIONS);
    gate.raise(VersionGate.Level.of(Release.VERSIONS.newest()));
    gate.install();
  }

  private record Event(long at, long order, Runnable action) implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      return at != other.at ? Long.compare(at, other.at) : Long.compare(order, other.order);
    }
  }

  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private final long seed;
  private final SplittableRandom random;
  private final Path folder;
  private final @Nullable Consumer<String> tracer;
  private final Map<String, Long> counts = new TreeMap<>();
  private long now;
  private long scheduled;
  private long fingerprint;
  private boolean repeatable = true;
  private @Nullable Throwable failure;
  @Nullable SimulatedProcess running;
  private LongUnaryOperator countedBytes = LongUnaryOperator.identity();

  World(long seed, Path folder, @Nullable Consumer<String> tracer) {
    this.seed = seed;
    random = new SplittableRandom(seed);
    this.folder = folder;
    this.tracer = tracer;
    CURRENT.set(this);
  }

  /** Returns the run that this thread is executing, if any. */
  static @Nullable World current() {
    return CURRENT.get();
  }

  public long seed() {
    return seed;
  }

  /** Ends this run, and begins another from the same seed, in the emptied folder. */
  public World anew() {
    try {
      DurableFiles.delete(folder);
      return new World(seed, Files.createDirectory(folder), null);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public long nanos() {
    return now;
  }

  public RandomGenerator random() {
    return random;
  }

  /** Returns a folder that is deleted when the run ends. */
  public Path folder() {
    return folder;
  }

  public boolean chance(double probability) {
    return random.nextDouble() < probability;
  }

  public <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  /** Returns a duration between the bounds, with each order of magnitude equally likely. */
  public Duration between(Duration least, Duration most) {
    return Duration.ofNanos(
        (long)
            (least.toNanos()
                * StrictMath.pow((double) most.toNanos() / least.toNanos(), random.nextDouble())));
  }

  public void after(Duration delay, Runnable action) {
    at(now + Math.max(0, delay.toNanos()), action);
  }

  void at(long nanos, Runnable action) {
    events.add(new Event(nanos, scheduled++, action));
  }

  /** Runs a script as a task of a process that never fails, until it returns or a check fails. */
  public void run(Duration limit, Consumer<SimulatedProcess> script) {
    var director = new SimulatedProcess(this, "director");
    var done =
        director.spawn(
            "script",
            () -> {
              script.accept(director);
              return true;
            });
    long deadline = now + limit.toNanos();
    while (!done.isDone() && failure == null) {
      Event event = events.poll();
      if (event == null || event.at() > deadline) {
        throw new AssertionError("the run did not finish in " + limit);
      }
      now = event.at();
      fingerprint = 31 * fingerprint + now;
      event.action().run();
    }
    if (failure != null) {
      throw new AssertionError(
          "at " + clock() + ": " + Objects.requireNonNullElse(failure.getMessage(), failure),
          failure);
    }
    director.await(done);
  }

  /** Ends the run even if the code under test would have caught an exception. */
  public void fail(Throwable cause) {
    if (failure == null) {
      failure = cause;
    }
  }

  public void check(boolean holds, String promise, Object... details) {
    if (!holds) {
      fail(new AssertionError(promise + " " + Arrays.toString(details)));
    }
  }

  /** Counts something that runs are meant to reach, so that a suite can insist that they did. */
  public void count(String what) {
    trace(() -> what);
    counts.merge(what, 1L, Long::sum);
  }

  public void trace(Supplier<String> line) {
    if (tracer != null) {
      tracer.accept(clock() + " " + (running == null ? "" : running + " ") + line.get());
    }
  }

  private String clock() {
    return String.format(Locale.ROOT, "%.6f", now / 1e9);
  }

  Map<String, Long> counts() {
    return counts;
  }

  /** Returns a hash of when every event ran, which two runs of one seed must share. */
  long fingerprint() {
    return fingerprint;
  }

  /** Lets processes log errors that contain the words, which would otherwise fail the run. */
  public void expectErrors(String words) {
    expectedErrors.add(words);
  }

  boolean expects(String error) {
    return expectedErrors.stream().anyMatch(error::contains);
  }

  /**
   * Makes each piece of background work cost as much as so many bytes. A flush numbers its files in
   * no fixed order, so a paced copy of files that differ in size is not repeatable.
   */
  public void priceEveryPieceAs(long bytes) {
    countedBytes = _ -> bytes;
  }

  /** Says that two runs of the seed may differ, so that they are not compared. */
  public void forgoReplay() {
    repeatable = false;
  }

  boolean isRepeatable() {
    return repeatable;
  }

  long countedBytes(long bytes) {
    return countedBytes.applyAsLong(bytes);
  }
}
