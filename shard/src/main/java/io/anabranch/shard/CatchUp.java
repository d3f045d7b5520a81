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

  private final LongSupplier nanos;
  private long hurriedUntilNanos;
  private volatile boolean wantsSnapshot;

  CatchUp(LongSupplier nanos) {
    this.nanos = nanos;
    hurriedUntilNanos = nanos.getAsLong();
  }

  void heard(Backlog backlog, long freeDiskBytes) {
    if (backlog.laterBytes() > backlog.nextBytes() / 2) {
      hurriedUntilNanos = nanos.getAsLong() + HURRY_LASTS.toNanos();
    }
    // A snapshot that is on its way is not called off for each build that ends meanwhile.
    wantsSnapshot =
        wantsSnapshot
            ? backlog.laterBytes() > 0
            : backlog.laterBytes() > PRICE_OF_A_SNAPSHOT * backlog.snapshotBytes()
                && freeDiskBytes > ROOM_FOR_A_SNAPSHOT * backlog.snapshotBytes();
  }

  /** Says that a snapshot has come, or that there is no leader to lend one. */
  void forgetSnapshot() {
    wantsSnapshot = false;
  }

  /** Returns whether builds have queued up lately, so that this replica must keep pace. */
  boolean hurries() {
    return nanos.getAsLong() - hurriedUntilNanos < 0;
  }

  /** Returns whether copying the leader's state is less work than the builds. Any thread. */
  boolean wantsSnapshot() {
    return wantsSnapshot;
  }
}
