package io.anabranch.raft.log;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The last entries of a log, in memory. */
final class LogTail {
  /** Its length is a power of two, and each entry lies at the low bits of its index. */
  private @Nullable Entry[] ring = new Entry[16];

  private long first;
  private int count;
  private long bytes;

  long bytes() {
    return bytes;
  }

  /** Adds the entry after the last, or any if there is none. */
  void add(long index, Entry entry) {
    if (count == 0) {
      first = index;
    } else if (index != first + count) {
      throw new IllegalArgumentException(index + " does not follow " + (first + count - 1));
    } else if (count == ring.length) {
      @Nullable Entry[] wider = new Entry[2 * count];
      for (long moved = first; moved < index; moved++) {
        wider[(int) moved & (wider.length - 1)] = at(moved);
      }
      ring = wider;
    }
    ring[slot(index)] = entry;
    count++;
    bytes += entry.bytes();
  }

  /** Drops the oldest entries, up to an index, while all take more than so many bytes. */
  void dropThrough(long index, long keptBytes) {
    while (count > 0 && first <= index && bytes > keptBytes) {
      drop(first++);
    }
  }

  void dropAfter(long index) {
    while (count > 0 && first + count - 1 > index) {
      drop(first + count - 1);
    }
  }

  /** Returns entries until they have so many bytes, or none if it lacks the first. */
  List<Entry> read(long from, long through, long enoughBytes) {
    var entries = new ArrayList<Entry>();
    long last = from < first ? from - 1 : Math.min(through, first + count - 1);
    for (long index = from, taken = 0; index <= last && taken < enoughBytes; index++) {
      entries.add(at(index));
      taken += entries.getLast().bytes();
    }
    return entries;
  }

  private void drop(long index) {
    bytes -= at(index).bytes();
    ring[slot(index)] = null;
    count--;
  }

  private Entry at(long index) {
    return Objects.requireNonNull(ring[slot(index)]);
  }

  private int slot(long index) {
    return (int) index & (ring.length - 1);
  }
}
