package io.anabranch.store.build;

import io.anabranch.store.rocks.Chunk;
import io.anabranch.store.rocks.Span;
import java.util.function.IntConsumer;

/**
 * Sorts entries in bounded memory, spilling each bufferful to a file. A spill that happens to
 * follow the one before goes on in the same file, so input that is nearly in order needs no merge.
 */
final class Sorter implements Sink {
  private static final int BOOKKEEPING_BYTES = 2 * Integer.BYTES + KeyOrder.BYTES_PER_ENTRY;
  private static final int FETCHED_TOGETHER = 64;
  private static final int CACHED_BYTES = 256 << 10;

  private final FileSink file;
  private final int limitBytes;
  private final Chunk held = new Chunk();
  private final Chunk sorted = new Chunk();
  private final KeyOrder order;

  @SuppressWarnings("UnusedVariable") // Keeps the compiler from dropping the loads.
  private int fetched;

  /** Makes a sorter that reports its work as so many bytes, often enough to be paced by. */
  Sorter(FileSink file, int limitBytes, IntConsumer worked) {
    this.file = file;
    this.limitBytes = Math.min(limitBytes, BOOKKEEPING_BYTES * KeyOrder.MOST_ENTRIES);
    order = new KeyOrder(held, worked);
  }

  @Override
  public void add(Chunk entries) {
    add(entries, 0, entries.count());
  }

  void add(Chunk entries, int from, int to) {
    while (from < to) {
      int end = to;
      while (end > from && !hasRoom(entries.start(end) - entries.start(from), end - from)) {
        end--;
      }
      if (end == from && held.count() > 0) {
        spill();
        continue;
      }
      end = Math.max(end, from + 1);
      held.add(entries, from, end);
      from = end;
    }
  }

  private boolean hasRoom(int bytes, int entries) {
    return (long) held.bytes() + bytes + (long) (held.count() + entries) * BOOKKEEPING_BYTES
        <= limitBytes;
  }

  void spill() {
    if (held.count() == 0) {
      return;
    }
    order.sort();
    file.continueAt(held.key(order.entryAt(0), new Span()));
    for (int place = 0; place < held.count(); place += sorted.count()) {
      gather(place);
      file.add(sorted);
    }
    held.clear();
  }

  private void gather(int from) {
    sorted.clear();
    for (int place = from; place < held.count() && !sorted.isFull(); place++) {
      if (place % FETCHED_TOGETHER == 0 && held.bytes() > CACHED_BYTES) {
        fetch(place, Math.min(held.count(), place + FETCHED_TOGETHER));
      }
      sorted.add(held, order.entryAt(place));
    }
  }

  /**
   * Brings entries into the processor's cache. Sorted entries lie scattered, and these loads wait
   * for memory together where those of the copies would wait in turn.
   */
  private void fetch(int from, int to) {
    byte[] data = held.data();
    int sum = 0;
    for (int place = from; place < to; place++) {
      int entry = order.entryAt(place);
      sum += data[held.start(entry)] + data[held.start(entry + 1) - 1];
    }
    fetched = sum;
  }
}
