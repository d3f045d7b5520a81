package io.anabranch.node.warm;

import io.anabranch.base.Failpoints;
import io.anabranch.base.Scheduler;
import io.anabranch.raft.RaftGroup;
import io.anabranch.raft.RaftStatus;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gets a node ready to lead. A follower never runs a leader's code, and the JVM runs new code
 * several times slower, so a node that took over unprepared could fall behind its writes for
 * seconds.
 *
 * <p>A failure here, such as a full disk, costs only speed.
 */
public final class WarmUp implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(WarmUp.class);
  private static final Duration LOOK = Duration.ofMillis(500);

  /** Even a cold leader keeps up with fewer than this in a look. */
  private static final int BUSY_ENTRIES = 50;

  /** A shard node's JVM optimizes a method after so many calls. */
  private static final int FEWEST_ROUNDS = 1_500;

  /** The JVM first compiles a method after 256 calls. */
  private static final int BRANCH_ROUNDS = 400;

  private static final int ROUNDS_OF_A_LEADER = 300;

  /** Leading so many does what a rehearsal would. */
  private static final int ENTRIES_THAT_WARM = 30_000;

  /** So does leading fewer, for as long as the compiler needs. */
  private static final Duration LEADING_THAT_WARMS = Duration.ofSeconds(30);

  /** Meanwhile other nodes lead more than their share. */
  private static final Duration LONGEST = Duration.ofSeconds(90);

  /** The compiler reports its time only when it ends a method, which can take seconds. */
  private static final Duration QUIET_FOR = Duration.ofSeconds(3);

  /** The compiler is quiet when it works for less than one part in so many of the time. */
  private static final int QUIET_PARTS = 3;

  private final Path folder;
  private final Scheduler scheduler;
  private CompletableFuture<?> rehearsing = CompletableFuture.completedFuture(null);
  private boolean undecided;
  private long entriesLed;
  private Duration timeLed = Duration.ZERO;
  private volatile boolean closed;

  public WarmUp(Path folder, Scheduler scheduler) {
    this.folder = folder;
    this.scheduler = scheduler;
  }

  /** Runs each of a leader's steps once, which loads and links its classes. Blocks. */
  public void link() {
    scheduler.await(
        rehearse(
            Thread.NORM_PRIORITY,
            stage -> {
              var rehearsal = new LeaderRehearsal(stage);
              rehearsal.round();
              rehearsal.rareSteps();
            }));
  }

  /**
   * Has a first branch's code linked and compiled, with time that the node can spare. Left to that
   * branch, this competes with its copy and holds up its first answer (journal/lines.md).
   */
  public synchronized void rehearseFirstBranch() {
    rehearsing =
        rehearse(
            Thread.MIN_PRIORITY,
            stage -> {
              LOG.info("Rehearsing a first branch, between made-up nodes named rehearsal-N");
              var rehearsal = new BranchRehearsal(stage);
              for (int round = 0; round < BRANCH_ROUNDS && !closed; round++) {
                rehearsal.round();
              }
              LOG.info("Ready for a first branch");
            });
  }

  /**
   * Waits until the replicas are busy, and then has the code of writes compiled, with time that the
   * node can spare. They count as cold meanwhile. A node that leads is warmed by its own work.
   */
  public synchronized void compileOnceBusy(Collection<RaftGroup<?>> replicas) {
    undecided = true;
    lookLater(replicas);
  }

  /** Returns whether the node is compiling, or has yet to see whether it needs to. */
  public synchronized boolean underWay() {
    return undecided || !rehearsing.isDone();
  }

  @Override
  public void close() {
    CompletableFuture<?> last;
    synchronized (this) {
      closed = true;
      last = rehearsing;
    }
    scheduler.await(last);
  }

  private void lookLater(Collection<RaftGroup<?>> replicas) {
    long before = entries(replicas);
    boolean caughtUp = replicas.stream().allMatch(replica -> replica.status().caughtUp());
    scheduler.after(LOOK).thenRun(() -> look(replicas, entries(replicas) - before, caughtUp));
  }

  private synchronized void look(
      Collection<RaftGroup<?>> replicas, long newEntries, boolean caughtUp) {
    if (closed) {
      return;
    }
    boolean busy = newEntries >= BUSY_ENTRIES;
    if (!busy || leadsAny(replicas)) {
      undecided &= !caughtUp;
      entriesLed += busy ? newEntries : 0;
      timeLed = busy ? timeLed.plus(LOOK) : timeLed;
      boolean warm = entriesLed >= ENTRIES_THAT_WARM || timeLed.compareTo(LEADING_THAT_WARMS) >= 0;
      if (undecided || !warm) {
        lookLater(replicas);
      }
    } else {
      undecided = false;
      long start = scheduler.nanos();
      rehearsing =
          rehearse(
              Thread.MIN_PRIORITY, stage -> repeat(new LeaderRehearsal(stage), replicas, start));
      // With no time to spare, even ending the rehearsal takes long.
      var warm = CompletableFuture.anyOf(rehearsing, scheduler.after(LONGEST));
      replicas.forEach(replica -> replica.coldUntil(warm));
    }
  }

  private void repeat(LeaderRehearsal rehearsal, Collection<RaftGroup<?>> replicas, long start) {
    int rounds = 0;
    boolean warm = false;
    while (!warm && scheduler.nanos() - start < LONGEST.toNanos()) {
      long since = scheduler.nanos();
      long compiled = compilerMillis();
      for (; scheduler.nanos() - since < QUIET_FOR.toNanos(); rounds++) {
        if (closed || leadsAny(replicas)) {
          return;
        }
        rehearsal.round();
        if ((rounds + 1) % ROUNDS_OF_A_LEADER == 0) {
          rehearsal.takeOver();
        }
      }
      warm =
          rounds >= FEWEST_ROUNDS
              && (compilerMillis() - compiled) * QUIET_PARTS < QUIET_FOR.toMillis();
    }
    LOG.info(
        "Ready to lead, after {} s of warm-up",
        Duration.ofNanos(scheduler.nanos() - start).toSeconds());
  }

  @SuppressWarnings("ThreadPriorityCheck") // Only speed depends on it.
  private CompletableFuture<?> rehearse(int priority, Consumer<Stage> play) {
    return CompletableFuture.runAsync(
        () -> {
          Failpoints.ignoreThisThread();
          try (var stage = new Stage(folder)) {
            play.accept(stage);
          } catch (IOException | RuntimeException e) {
            LOG.warn("Could not rehearse a shard's work", e);
          }
        },
        Thread.ofPlatform().daemon().name("rehearsal").priority(priority)::start);
  }

  private static long entries(Collection<RaftGroup<?>> replicas) {
    return replicas.stream().mapToLong(replica -> replica.status().lastIndex()).sum();
  }

  private static boolean leadsAny(Collection<RaftGroup<?>> replicas) {
    return replicas.stream().anyMatch(replica -> replica.status().role() == RaftStatus.Role.LEADER);
  }

  private static long compilerMillis() {
    return ManagementFactory.getCompilationMXBean().getTotalCompilationTime();
  }
}
