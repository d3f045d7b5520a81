package io.anabranch.bench.cycle;

import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Runs the phases of a benchmark. Each starts when the last ended, so that no write goes uncounted.
 */
public final class Timeline {
  /** What a phase is for. */
  public enum Role {
    /** It gives the usual latency, to which the others are compared. */
    BASELINE,
    /** Its time is part of the cycle's. */
    CYCLE,
    OTHER
  }

  /**
   * A stretch of wall-clock time.
   *
   * @param rows the rows that it copied or rebuilt, or 0
   */
  public record Phase(String name, Role role, long startMillis, long endMillis, long rows) {
    public double seconds() {
      return (endMillis - startMillis) / 1e3;
    }

    public boolean includes(long millis) {
      return millis >= startMillis && millis <= endMillis;
    }
  }

  private final List<Phase> phases = new ArrayList<>();
  private final Consumer<String> announce;

  public Timeline(Consumer<String> announce) {
    this.announce = announce;
  }

  public Phase run(String name, Role role, long rows, Runnable work) {
    announce.accept(name);
    long start = phases.isEmpty() ? System.currentTimeMillis() : phases.getLast().endMillis();
    work.run();
    phases.add(new Phase(name, role, start, System.currentTimeMillis(), rows));
    return phases.getLast();
  }

  /** Lets the load run alone, and measures its usual latency once it is warm. */
  public void idle(Duration warmUp, Duration idle) {
    announce.accept("warm-up");
    sleepUninterruptibly(warmUp);
    run("idle", Role.BASELINE, 0, () -> sleepUninterruptibly(idle));
  }

  public List<Phase> phases() {
    return List.copyOf(phases);
  }
}
