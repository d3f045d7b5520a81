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

  private final FileSink file;
  private final Chunk held = new Chunk();
  private final Chunk sorted = new Chunk();
  private final KeyOrder order;
  private int limitBytes;

  /** Makes a sorter that reports its work as so many bytes, often enough to be paced by. */
  Sorter(FileSink file, IntConsumer worked) {
    this.file = file;
    order = new KeyOrder(held, worked);
  }

  void limitTo(int bytes) {
    limitBytes = Math.min(bytes, BOOKKEEPING_BYTES * KeyOrder.MOST_ENTRIES);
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

  /** Sorted entries lie scattered. In a loop this short, their loads wait for memory together. */
  private void gather(int from) {
    sorted.clear();
    for (int place = from; place < held.count() && !sorted.isFull(); place++) {
      sorted.add(held, order.entryAt(place));
    }
  }
}
