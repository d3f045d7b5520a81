package io.anabranch.base.budget;

import io.anabranch.base.Heap;
import io.anabranch.base.Scheduler;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The heap that a node lends to background work for data on its way, such as a backup's files. It
 * is shared by all shards, in the order in which they ask.
 *
 * <p>A page's size is known only once it is read. So only a few are read at once, and none while
 * the earlier ones hold all the room. Any thread that may wait, and that holds no other loan.
 */
public final class Buffers {
  /** Framing, checking, sending and decoding each make a copy. */
  private static final int COPIES = 5;

  /** The largest page, with its copies, takes about a fifth of this. */
  private static final long HEAP_PER_READER = 512L << 20;

  private static final Duration HEED_EVERY = Duration.ofMillis(250);

  /** What was read, which is counted until it is closed. */
  public final class Loan<T> implements AutoCloseable {
    private @Nullable T value;
    private final long bytes;

    private Loan(T value, long bytes) {
      this.value = value;
      this.bytes = bytes;
    }

    public T value() {
      return Objects.requireNonNull(value, "the loan has ended");
    }

    @Override
    public void close() {
      if (value != null) {
        value = null;
        adjust(0, -bytes);
      }
    }
  }

  private final Scheduler scheduler;
  private final long mostBytes;
  private final long mostReaders;
  private final Deque<CompletableFuture<Void>> waiting = new ArrayDeque<>();
  private LongSupplier spareBytes = () -> Integer.MAX_VALUE;
  private LongConsumer charge = _ -> {};
  private long chargedBytes;
  private int loans;
  private long lentBytes;
  private int readers;

  Buffers(Scheduler scheduler, long heapBytes) {
    this.scheduler = scheduler;
    mostBytes = heapBytes / 8;
    mostReaders = Math.max(1, heapBytes / HEAP_PER_READER);
  }

  /**
   * Takes the loans from the account of clients' work, as far as that has room. A lone one is
   * always granted and is not charged, like the large row that a client has in work.
   *
   * @param account counts more bytes, or fewer if negative
   */
  public synchronized void takeFrom(LongConsumer account, LongSupplier spare) {
    charge = account;
    spareBytes = spare;
  }

  /**
   * Waits for room, and reads.
   *
   * @param heed is called while it waits, and may throw
   */
  public <T> Loan<T> read(Supplier<T> read, ToLongFunction<T> length, Runnable heed) {
    awaitTurn(heed);
    long bytes = 0;
    try {
      T value = read.get();
      bytes = COPIES * Heap.ofArray(length.applyAsLong(value));
      return new Loan<>(value, bytes);
    } finally {
      adjust(-1, bytes);
    }
  }

  private void awaitTurn(Runnable heed) {
    var turn = new CompletableFuture<Void>();
    synchronized (this) {
      waiting.add(turn);
      adjust(0, 0);
    }
    try {
      while (!turn.isDone()) {
        scheduler.await(CompletableFuture.anyOf(turn, scheduler.after(HEED_EVERY)));
        heed.run();
      }
    } catch (RuntimeException e) {
      giveUp(turn);
      throw e;
    }
  }

  @SuppressWarnings("UndefinedEquals") // A turn is found by its identity.
  private synchronized void giveUp(CompletableFuture<Void> turn) {
    if (!waiting.remove(turn)) {
      adjust(-1, 0);
    }
  }

  private synchronized void adjust(int moreReaders, long moreBytes) {
    readers += moreReaders;
    lentBytes += moreBytes;
    loans += Long.signum(moreBytes);
    long room = Math.clamp(spareBytes.getAsLong() + chargedBytes, 0, mostBytes);
    long due = loans > 1 ? Math.min(lentBytes, room) : 0;
    charge.accept(due - chargedBytes);
    chargedBytes = due;
    while (!waiting.isEmpty() && readers < mostReaders && lentBytes < Math.max(1, room)) {
      readers++;
      waiting.remove().complete(null);
    }
  }
}
