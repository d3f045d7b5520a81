package io.anabranch.store.rocks;

import io.anabranch.base.Bytes;
import io.anabranch.base.LargeWork;
import java.lang.ref.WeakReference;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.rocksdb.*;
import org.rocksdb.ReadTier;
import org.rocksdb.RocksDBException;

/**
 * A scan of part of one space. It is synchronized because closing the store closes it from another
 * thread.
 */
public final class SpaceScan implements Scan {
  /** How a scan moves. */
  public enum Order {
    FORWARD,
    REVERSE,
    /** Forward through more than the cache holds, so it reads ahead and caches nothing. */
    BULK
  }

  /** A sync of the Raft log waits behind the reads that the disk already has, so they are small. */
  private static final int READ_AHEAD_BYTES = 64 << 10;

  /** A scan that rests between two slices has no turn, so it keeps no longer value on the heap. */
  private static final int MOST_KEPT_BYTES = 1 << 20;

  /** A brief scan gives up where one step would pass more deleted or replaced entries. */
  private static final int MOST_SKIPPED_BRIEFLY = 64;

  private final Miss.Seek seek;
  private final LoopReads reads;
  private final boolean fromMemory;
  private final Slice lower;
  private final Slice upper;
  private final ReadOptions options;
  private final RocksIterator iterator;
  private final boolean reverse;
  private final Consumer<SpaceScan> onClose;
  private final Span key = new Span();
  private final Span value = new Span();
  private byte[] keyArray = new byte[64];
  private byte[] valueArray = new byte[256];
  private @Nullable WeakReference<Span> largeValue;
  private byte @Nullable [] target;
  private Consumer<Runnable> stepping = Runnable::run;
  private boolean started;
  private boolean ended;
  private boolean closed;

  SpaceScan(
      Miss.Seek seek,
      LoopReads reads,
      Function<ReadOptions, RocksIterator> open,
      Consumer<SpaceScan> onClose) {
    this.onClose = onClose;
    this.seek = seek;
    this.reads = reads;
    byte[] from = seek.from().array();
    byte[] to = seek.to().array();
    Order order = seek.order();
    reads.countIfBrief(LoopReads.STEPS_OF_A_SEEK, seek);
    fromMemory = reads.refuses() && reads.requireMemory(seek);
    reverse = order == Order.REVERSE;
    ended = Arrays.compareUnsigned(from, to) >= 0;
    lower = new Slice(from);
    upper = new Slice(to);
    options = new ReadOptions().setIterateLowerBound(lower).setIterateUpperBound(upper);
    if (order == Order.BULK) {
      options.setFillCache(false).setReadaheadSize(READ_AHEAD_BYTES);
    }
    if (fromMemory) {
      options.setReadTier(ReadTier.BLOCK_CACHE_TIER);
    }
    if (fromMemory && reads.isBrief()) {
      options.setMaxSkippableInternalKeys(MOST_SKIPPED_BRIEFLY);
    }
    iterator = open.apply(options);
  }

  @Override
  public boolean next() {
    int valueLength = advance();
    largeValue = valueLength > MOST_KEPT_BYTES ? new WeakReference<>(null) : null;
    if (valueLength > valueArray.length) {
      // Closing must not have to wait for this thread's turn.
      LargeWork.expect(valueLength);
      if (largeValue != null) {
        return true;
      }
      valueArray = readLongValue();
    }
    if (valueLength >= 0) {
      value.set(valueArray, 0, valueLength);
    }
    return valueLength >= 0;
  }

  private synchronized byte[] readLongValue() {
    if (closed) {
      throw Failures.closed();
    }
    return iterator.value();
  }

  /** Returns the length of the next value, which it reads if there is room, or -1 at the end. */
  private synchronized int advance() {
    if (closed) {
      throw Failures.closed();
    }
    if (ended) {
      return -1;
    }
    reads.countIfBrief(1, seek);
    boolean first = !started;
    if (first && !fromMemory) {
      // Timing each step would slow a long scan.
      reads.watch(seek, this::stepped);
    } else {
      stepped();
    }
    if (!iterator.isValid()) {
      ended = true;
      try {
        iterator.status();
      } catch (RocksDBException e) {
        throw fromMemory
            ? LoopReads.failure(e, first ? seek : seek.restFrom(storedKey()))
            : Failures.of(e);
      }
      return -1;
    }
    int keyLength = iterator.key(keyArray);
    if (keyLength > keyArray.length) {
      keyArray = iterator.key();
    }
    key.set(keyArray, Space.PREFIX_BYTES, keyLength - Space.PREFIX_BYTES);
    return iterator.value(valueArray);
  }

  private boolean stepped() {
    stepping.accept(this::step);
    return true;
  }

  private Bytes storedKey() {
    return Bytes.wrap(Arrays.copyOf(keyArray, Space.PREFIX_BYTES + key.length()));
  }

  /** Brings the blocks of its first two entries into the cache. */
  void touch() {
    if (advance() >= 0) {
      reads.watch(seek, this::advance);
    }
  }

  /** Makes the next entry the first from this stored key on, which may lie behind. */
  synchronized void moveTo(byte[] storedKey) {
    target = storedKey;
    ended = false;
  }

  /** Has each call to RocksDB that moves the scan made through another, while the scan is open. */
  synchronized void stepThrough(Consumer<Runnable> around) {
    stepping = around;
  }

  private void step() {
    if (target != null) {
      iterator.seek(target);
      target = null;
    } else if (started) {
      if (reverse) {
        iterator.prev();
      } else {
        iterator.next();
      }
    } else if (reverse) {
      iterator.seekToLast();
    } else {
      iterator.seek(lower.data());
    }
    started = true;
  }

  @Override
  public Span key() {
    return key;
  }

  @Override
  public Span value() {
    if (largeValue == null) {
      return value;
    }
    Span large = largeValue.get();
    if (large == null) {
      LargeWork.expect(MOST_KEPT_BYTES);
      large = Span.of(Bytes.wrap(readLongValue()));
      largeValue = new WeakReference<>(large);
    }
    return large;
  }

  @Override
  public synchronized void close() {
    closed = true;
    iterator.close();
    options.close();
    lower.close();
    upper.close();
    onClose.accept(this);
  }
}
