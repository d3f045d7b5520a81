package io.anabranch.shard.state;

/**
 * A replica that a move has filled by a snapshot lacks the {@link Versions} from before it. While a
 * gateway still reads one, that counts as unfinished work, so the replica gets no lead. It gets no
 * vote either, but only for a while, or one idle client could hold up a drain. For the loop.
 */
public final class Arrival {
  /** Gateways name their stamps once in each tick. */
  private static final int QUIET_TICKS = 3;

  private static final int MOST_TICKS_WITHOUT_A_VOTE = 60;

  private long firstStamp;
  private int quietTicks = QUIET_TICKS;
  private int ticksWithoutAVote;
  private volatile boolean lacksVersions;

  /** Notes that a snapshot with this stamp has filled the replica before it had a vote. */
  public void filledAt(long stamp) {
    firstStamp = stamp;
    quietTicks = 0;
    lacksVersions = true;
  }

  void stillRead(long stamp) {
    if (stamp < firstStamp) {
      quietTicks = 0;
    }
  }

  /** Takes one {@link Versions#TICK}. */
  public void tick(boolean votes) {
    quietTicks = Math.min(quietTicks + 1, QUIET_TICKS);
    boolean read = quietTicks < QUIET_TICKS;
    lacksVersions = read && (votes || ++ticksWithoutAVote <= MOST_TICKS_WITHOUT_A_VOTE);
  }

  /** Any thread. */
  public int unfinishedWork() {
    return lacksVersions ? 1 : 0;
  }
}
