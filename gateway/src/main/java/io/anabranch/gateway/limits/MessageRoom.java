package io.anabranch.gateway.limits;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.concurrent.Semaphore;

/**
 * The heap for clients' large messages. A message that finds no room waits its turn while it is
 * still in the socket, where it costs nothing, so a burst of them slows only its own senders.
 */
public final class MessageRoom {
  /** Room is counted in units of this size, and a message within one unit needs none. */
  private static final int UNIT_BYTES = 64 << 10;

  private final int units;
  private final Duration patience;
  private final Semaphore free;

  public MessageRoom(long bytes, Duration patience) {
    this.units = Math.clamp(bytes / UNIT_BYTES, 2, Integer.MAX_VALUE);
    this.patience = patience;
    this.free = new Semaphore(units, true);
  }

  /** One connection's place, which holds one message at a time. */
  public Place open() {
    return new Place();
  }

  /** For one thread. */
  public final class Place {
    private int held;

    private Place() {}

    /**
     * Leaves, then waits for room for so many copies of a message. Returns false if none came.
     * However large the message, it leaves half the room to others.
     */
    public boolean take(int length, int copies) {
      leave();
      if (length <= UNIT_BYTES) {
        return true;
      }
      int wanted = Math.min(Math.ceilDiv(length, UNIT_BYTES) * copies, units / 2);
      held = Uninterruptibles.tryAcquireUninterruptibly(free, wanted, patience) ? wanted : 0;
      return held > 0;
    }

    public void leave() {
      if (held > 0) {
        free.release(held);
        held = 0;
      }
    }
  }
}
