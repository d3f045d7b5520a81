package io.anabranch.gateway.limits;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;

/**
 * The heap for clients' large messages. A message that finds no room waits its turn while it is
 * still in the socket, where it costs nothing, so a burst of them slows only its own senders. A
 * client that falls silent keeps its room only until another needs it.
 */
public final class MessageRoom {
  /** Room is counted in units of this size, and a message within one unit needs none. */
  public static final int UNIT_BYTES = 64 << 10;

  private final int units;
  private final Duration patience;
  private final LongSupplier nanos;
  private final Semaphore free;
  private final Map<Place, Silence> silent = new ConcurrentHashMap<>();

  private record Silence(long sinceNanos, Runnable end) {}

  /** The patience is both how long a message waits, and how long a holder may be silent. */
  public MessageRoom(long bytes, Duration patience, LongSupplier nanos) {
    this.units = Math.clamp(bytes / UNIT_BYTES, 2, Integer.MAX_VALUE);
    this.patience = patience;
    this.nanos = nanos;
    this.free = new Semaphore(units, true);
  }

  /** One connection's place, which holds one message at a time. */
  public Place open() {
    return new Place();
  }

  /** Returns whether a message is waiting for room. */
  public boolean isShort() {
    return free.hasQueuedThreads();
  }

  private boolean acquire(int wanted) {
    if (free.availablePermits() < wanted) {
      evictSilent();
    }
    return Uninterruptibles.tryAcquireUninterruptibly(free, wanted, patience)
        || (evictSilent() && Uninterruptibles.tryAcquireUninterruptibly(free, wanted, patience));
  }

  /** Returns whether any holder had been silent for too long. */
  private boolean evictSilent() {
    boolean any = false;
    for (var holder : silent.entrySet()) {
      if (nanos.getAsLong() - holder.getValue().sinceNanos() >= patience.toNanos()) {
        holder.getValue().end().run();
        any = true;
      }
    }
    return any;
  }

  /** For one thread, except {@link #leave}. */
  public final class Place {
    private final AtomicInteger held = new AtomicInteger();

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
      held.set(acquire(wanted) ? wanted : 0);
      return held.get() > 0;
    }

    /**
     * Waits for the client. If that takes too long while another needs the room, the other's thread
     * runs {@code end}, which must lead to {@link #leave}.
     */
    public void awaitClient(Runnable read, Runnable end) {
      if (held.get() == 0) {
        read.run();
        return;
      }
      silent.put(this, new Silence(nanos.getAsLong(), end));
      try {
        read.run();
      } finally {
        silent.remove(this);
      }
    }

    public void leave() {
      if (held.get() > 0) {
        free.release(held.getAndSet(0));
      }
    }
  }
}
