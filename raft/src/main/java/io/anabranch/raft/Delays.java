package io.anabranch.raft;

import com.google.common.collect.EvictingQueue;
import com.google.common.primitives.Longs;
import io.anabranch.net.NodeId;
import io.anabranch.net.Packets;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;

/**
 * What a replica's machine would add to the slower writes, if it led: the longest of the waits for
 * a processor, a sync of the log, a very slow read, a round trip to a majority, and the packets
 * that its link loses. A sum would count a pause up to three times. Leaders and followers sample
 * alike, so their measures compare. The queue of a leader's own work is left out, since it follows
 * the lead.
 */
final class Delays {
  private static final int FIRST_MEMORY_TICKS = 60 * Ticks.SECOND;
  private static final int LONGEST_MEMORY_TICKS = 16 * FIRST_MEMORY_TICKS;

  /** Smaller differences are not worth a handover, which itself delays a few writes. */
  private static final long MARGIN_MICROS = 5_000;

  /**
   * A write waits for a processor about so often on its leader. Counted once, a machine that had
   * lost two thirds of its processors in short pieces looked only a little slower than its peers.
   */
  private static final int WAKE_UPS_OF_A_WRITE = 4;

  private static final long MOST_MICROS = Duration.ofMinutes(1).toNanos() / 1000;

  /**
   * A stall is one sample however long it is, so stalls can take half the time and stay above the
   * percentile. They count once there have been a few within a while.
   */
  private static final long STALL_NANOS = Duration.ofMillis(100).toNanos();

  private static final int STALLS_THAT_COUNT = 4;
  private static final int STALL_MEMORY_TICKS = 20 * Ticks.SECOND;

  /** Only a leader has many reads, so the wait for a sound disk would count against any. */
  private static final long SLOW_READ_NANOS = Duration.ofMillis(50).toNanos();

  /** A lost packet holds its connection for up to so long. */
  private static final long RESEND_NANOS = Duration.ofMillis(200).toNanos();

  /**
   * That counts in full once one packet in so many is lost. At a twentieth of that, about one write
   * in a hundred meets a loss, and the lead begins to move.
   */
  private static final int PACKETS_FOR_EACH_LOSS = 20;

  private static final int LOSS_MEMORY_TICKS = 2 * Ticks.SECOND;
  private static final int IGNORED_LOSSES = 4;

  private record Stall(long atTick, long nanos) {}

  /** A peak halves in about two seconds. */
  private static final double PEAK_DECAY = 0.983;

  /** The last samples, which start as zeros. A few of the worst do not count, being flukes. */
  private static final class Samples {
    private final long[] nanos;
    private final int ignored;
    private int next;
    private long sampledAtTick;

    Samples(int size, int ignored) {
      nanos = new long[size];
      this.ignored = ignored;
    }

    void add(long sample) {
      nanos[next] = Math.max(0, sample);
      next = (next + 1) % nanos.length;
    }

    long high() {
      long[] sorted = nanos.clone();
      Arrays.sort(sorted);
      return sorted[sorted.length - 1 - ignored];
    }

    void clear() {
      Arrays.fill(nanos, 0);
    }
  }

  private final int peersForMajority;
  private final Samples wakeUps = new Samples(64, 6);
  private final Samples syncs = new Samples(32, 3);
  private final Samples reads = new Samples(12, 5);
  private final Map<NodeId, Samples> roundTrips = new HashMap<>();
  private final Queue<Stall> stalls = EvictingQueue.create(STALLS_THAT_COUNT);
  private final Queue<Packets> packets = EvictingQueue.create(LOSS_MEMORY_TICKS);
  private long lossNanos;
  private long ticks;
  private volatile int measuredMicros;
  private volatile int majorityMicros;
  private int peakMicros;
  private int rememberedMicros;
  private long rememberedUntilTick;
  private int memoryTicks;

  Delays(int peersForMajority) {
    this.peersForMajority = peersForMajority;
  }

  static boolean clearlyWorse(int micros, int thanMicros) {
    return micros > 2L * thanMicros + MARGIN_MICROS;
  }

  static boolean somewhatWorse(int micros, int thanMicros) {
    return micros > thanMicros + thanMicros / 4 + MARGIN_MICROS;
  }

  void wokeLate(long nanos) {
    wakeUps.add(nanos);
    if (nanos >= STALL_NANOS) {
      stalls.add(new Stall(ticks, nanos));
    }
  }

  void synced(long nanos) {
    syncs.add(nanos);
  }

  /** Takes the wait so far of the oldest read that is under way. */
  void reading(long nanos) {
    reads.add(nanos < SLOW_READ_NANOS ? 0 : nanos);
  }

  boolean readsSlowly() {
    return reads.high() > 0;
  }

  void roundTrip(NodeId peer, long nanos) {
    // The median leaves out most pauses, which count at the replica that has them.
    Samples samples = roundTrips.computeIfAbsent(peer, _ -> new Samples(8, 4));
    samples.add(nanos);
    samples.sampledAtTick = ticks;
  }

  /**
   * Takes a leader's count at each tick. A follower sends nearly all its packets to its leader, so
   * its losses would not say whose link is bad.
   */
  void sentAsLeader(Packets now) {
    packets.add(now);
    long sent = now.sent() - packets.element().sent();
    long lost = now.lost() - packets.element().lost() - IGNORED_LOSSES;
    lossNanos =
        sent > 0 && lost > 0
            ? RESEND_NANOS * Math.min(PACKETS_FOR_EACH_LOSS * lost, sent) / sent
            : 0;
  }

  void forgetLosses() {
    packets.clear();
    lossNanos = 0;
  }

  /** Takes in the samples since the last tick. */
  void tick() {
    ticks++;
    long roundTrip =
        roundTrips.values().stream()
            .filter(samples -> ticks - samples.sampledAtTick <= 2 * Ticks.SECOND)
            .mapToLong(Samples::high)
            .sorted()
            .limit(peersForMajority)
            .max()
            .orElse(0);
    long worst =
        Longs.max(
            WAKE_UPS_OF_A_WRITE * wakeUps.high(),
            syncs.high(),
            reads.high(),
            roundTrip,
            lossNanos,
            repeatedStall());
    measuredMicros = (int) Math.min(worst / 1000, MOST_MICROS);
    peakMicros = Math.max(measuredMicros, (int) (peakMicros * PEAK_DECAY));
  }

  private long repeatedStall() {
    stalls.removeIf(stall -> ticks - stall.atTick() > STALL_MEMORY_TICKS);
    return stalls.size() < STALLS_THAT_COUNT
        ? 0
        : stalls.stream().mapToLong(Stall::nanos).min().orElseThrow();
  }

  int leaderMicros() {
    return measuredMicros;
  }

  /** Hears, on a leader, what the slowest follower that it needs has measured. */
  void majorityReports(int micros) {
    majorityMicros = micros;
  }

  /** Returns what a write waits for the leader or for those followers. Any thread. */
  int commitMicros() {
    return Math.max(measuredMicros, majorityMicros);
  }

  /** Returns a measure that a lucky second does not lower, for a leader to be compared with. */
  int peakMicros() {
    return peakMicros;
  }

  /** A machine may be slow only under a leader's load, so a follower owns up to how it last led. */
  int followerMicros() {
    return Math.max(peakMicros, ticks < rememberedUntilTick ? rememberedMicros : 0);
  }

  /** Says that this replica gives up the lead for being slow. Each relapse is remembered longer. */
  void ledSlowly() {
    if (ticks >= rememberedUntilTick) {
      boolean relapse = memoryTicks > 0 && ticks - rememberedUntilTick < LONGEST_MEMORY_TICKS;
      memoryTicks = relapse ? Math.min(4 * memoryTicks, LONGEST_MEMORY_TICKS) : FIRST_MEMORY_TICKS;
    }
    rememberedMicros = peakMicros;
    rememberedUntilTick = ticks + memoryTicks;
  }

  /** Says that the requests have stopped. No delay harms anyone then, and none is sampled. */
  void clear() {
    wakeUps.clear();
    stalls.clear();
    syncs.clear();
    reads.clear();
    roundTrips.clear();
    forgetLosses();
    measuredMicros = 0;
    peakMicros = 0;
    rememberedUntilTick = Math.min(rememberedUntilTick, ticks);
  }
}
