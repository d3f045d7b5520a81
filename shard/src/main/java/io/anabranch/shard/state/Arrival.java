package io.anabranch.shard.state;

/**
 * A replica that a move has filled by a snapshot lacks the {@link Versions} from before it. While a
 * gateway still reads one, that counts as unfinished work, so the replica gets no lead. It gets no
 * vote either: for a while if other voters keep that version, and otherwise until the read ends.
 * For the loop.
 */
public final class Arrival {
  /** Gateways name their stamps once in each tick. */
  private static final int QUIET_TICKS = 3;

  private static final int MOST_TICKS_WITHOUT_A_VOTE = 60;

  private long firstStamp;
  private int quietTicks = QUIET_TICKS;
  private int ticksWithoutAVote;
  private volatile boolean lacksVersions;
  private volatile boolean missesARead;

  /** Notes that a snapshot with this stamp has filled the replica before it had a vote. */
  public void filledAt(long stamp) {
    firstStamp = stamp;
    quietTicks = 0;
    lacksVersions = true;
  }

  void stillRead(long stamp) {
    if (stamp < firstStamp) {
      quietTicks = 0;
      missesARead = true;
    }
  }

  /** Takes one {@link Versions#TICK}. */
  public void tick(boolean votes, int voters) {
    quietTicks = Math.min(quietTicks + 1, QUIET_TICKS);
    boolean read = quietTicks < QUIET_TICKS;
    lacksVersions =
        read && (votes || voters == 1 || ++ticksWithoutAVote <= MOST_TICKS_WITHOUT_A_VOTE);
    if (!read) {
      missesARead = false;
    }
  }

  /** Returns whether a gateway reads from before its snapshot. Any thread. */
  public boolean missesARead() {
    return missesARead;
  }

  /** Any thread. */
  public int unfinishedWork() {
    return lacksVersions ? 1 : 0;
  }
}
