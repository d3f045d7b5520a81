package io.anabranch.shard;

import io.anabranch.shard.term.PeerRequests.Backlog;
import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Decides how a follower that waits for a build gets level with its leader, so that it cannot fall
 * ever further behind (journal/bounded-lag.md). For the loop, unless a method says otherwise.
 */
final class CatchUp {
  /** Migrations come in series, and at a low priority the next would start the queue again. */
  private static final Duration HURRY_LASTS = Duration.ofMinutes(1);

  /** A byte of a snapshot costs about as much as one of a build, but on the leader as well. */
  private static final int PRICE_OF_A_SNAPSHOT = 2;

  /** A snapshot lies beside the state that it replaces, and both grow meanwhile. */
  private static final int ROOM_FOR_A_SNAPSHOT = 2;

  /** Twice what a replica that keeps up holds. None of it can be trimmed until it is applied. */
  private static final long LONG_LOG_BYTES = 256 << 20;

  /** On the follower alone, which is what counts if its machine is the slow one. */
  private static final double PRICE_TO_RECEIVE = 0.75;

  /** Less is built in seconds on any machine that runs at all. */
  private static final long LEAST_BYTES_WORTH_SPARING = 64 << 20;

  private final LongSupplier nanos;
  private long hurriedUntilNanos;
  private volatile boolean wantsSnapshot;
  private boolean sparesABuild;

  CatchUp(LongSupplier nanos) {
    this.nanos = nanos;
    hurriedUntilNanos = nanos.getAsLong();
  }

  void heard(Backlog backlog, long unappliedLogBytes, long freeDiskBytes) {
    boolean longLog = unappliedLogBytes > LONG_LOG_BYTES;
    if (longLog || backlog.laterBytes() > backlog.nextBytes() / 2) {
      hurriedUntilNanos = nanos.getAsLong() + HURRY_LASTS.toNanos();
    }
    // A leader that has come no further offers no bytes, and its state would spare no build.
    boolean shorterThanLog =
        longLog && backlog.snapshotBytes() > 0 && backlog.snapshotBytes() < unappliedLogBytes;
    // A snapshot that is on its way is not called off for each build that ends meanwhile.
    wantsSnapshot =
        wantsSnapshot
            ? backlog.laterBytes() > 0
                || (sparesABuild && backlog.nextBytes() > 0)
                || (longLog && backlog.snapshotBytes() > 0)
            : (shorterThanLog
                    || backlog.laterBytes() > PRICE_OF_A_SNAPSHOT * backlog.snapshotBytes())
                && freeDiskBytes > ROOM_FOR_A_SNAPSHOT * backlog.snapshotBytes();
    sparesABuild &= wantsSnapshot;
  }

  /**
   * Hears that the build which it waits for crawls, on a shard whose leader has no production
   * writes to spare (journal/stragglers.md).
   */
  void crawls(Backlog backlog, double done, long freeDiskBytes) {
    double left = (1 - done) * backlog.nextBytes();
    if (left >= LEAST_BYTES_WORTH_SPARING
        && left + backlog.laterBytes() > PRICE_TO_RECEIVE * backlog.snapshotBytes()
        && freeDiskBytes > ROOM_FOR_A_SNAPSHOT * backlog.snapshotBytes()) {
      sparesABuild = true;
      wantsSnapshot = true;
    }
  }

  /** Says that a snapshot has come, or that there is no leader to lend one. */
  void forgetSnapshot() {
    wantsSnapshot = false;
    sparesABuild = false;
  }

  /** Returns whether builds or log have queued up lately, so that this replica must keep pace. */
  boolean hurries() {
    return nanos.getAsLong() - hurriedUntilNanos < 0;
  }

  /** Returns whether copying the leader's state is less work than builds and log. Any thread. */
  boolean wantsSnapshot() {
    return wantsSnapshot;
  }
}
