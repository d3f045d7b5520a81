package io.anabranch.store.log;

import io.anabranch.base.Bytes;
import io.anabranch.base.Wire;
import io.anabranch.model.row.KeyRange;
import io.anabranch.store.LogExtent;
import io.anabranch.store.rocks.Failures;
import io.anabranch.store.rocks.Keys;
import io.anabranch.store.rocks.LoopReads;
import io.anabranch.store.rocks.Rocks;
import io.anabranch.store.rocks.Scan;
import io.anabranch.store.rocks.Space;
import io.anabranch.store.rocks.SpaceScan;
import io.anabranch.store.rocks.Span;
import io.anabranch.store.rocks.View;
import io.anabranch.store.rocks.Writes;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The state of the change log, whose entries lie in {@link Space#LOG}. They are keyed by a sequence
 * number that only rises, even if an emptied log restarts at a lower position, so trimmed entries
 * can stay where they are until their whole file is deleted.
 *
 * @param trimmedBytes the bytes of all entries ever trimmed, which on a follower may be an estimate
 * @param appendedBytes the bytes of all entries ever appended
 */
public record ChangeLog(
    long first,
    long last,
    long firstSequence,
    long trimmedBytes,
    long appendedBytes,
    long newestMillis) {
  public static final ChangeLog EMPTY = new ChangeLog(1, 0, 0, 0, 0, 0);

  /**
   * A stored entry. Its time and running size never fall, so both limits are found by bisection.
   */
  record Stored(long epochMillis, long bytesThrough, Bytes entry) {}

  /** The start of a {@link Stored}, which is all that a search needs of an entry of any size. */
  record Head(long epochMillis, long bytesThrough) {
    static final int MOST_BYTES = 32;
  }

  public LogExtent extent() {
    return new LogExtent(first, last, appendedBytes - trimmedBytes);
  }

  public boolean isEmpty() {
    return first > last;
  }

  /** Returns the keys of the trimmed entries. */
  public KeyRange trimmed() {
    return new KeyRange(Bytes.EMPTY, Keys.of(firstSequence));
  }

  public ChangeLog append(Writes writes, long position, long epochMillis, Bytes entry) {
    boolean empty = isEmpty();
    if (!empty && position != last + 1) {
      throw new IllegalArgumentException("position " + position + " does not follow " + last);
    }
    ChangeLog next =
        new ChangeLog(
            empty ? position : first,
            position,
            firstSequence,
            trimmedBytes,
            appendedBytes + entry.length(),
            Math.max(newestMillis, epochMillis));
    writes.setOnce(
        Space.LOG,
        next.key(position),
        Wire.encodeInPieces(
            Stored.class, new Stored(next.newestMillis, next.appendedBytes, entry)));
    return next;
  }

  /** For the loop, which it keeps off the disk. */
  public ChangeLog trim(Writes writes, LoopReads reads, long through) {
    long end = Math.min(through, last);
    if (end < first) {
      return this;
    }
    long bytes = end == last ? appendedBytes : bytesThrough(writes, reads, end);
    return new ChangeLog(
        end + 1, last, firstSequence + end + 1 - first, bytes, appendedBytes, newestMillis);
  }

  /**
   * Takes the entries to be of one size if memory lacks that one. The search for a trim's end
   * brings it there, so a replica's first trim as the leader makes the count exact again.
   */
  private long bytesThrough(Writes writes, LoopReads reads, long end) {
    Head found = reads.briefly(() -> head(writes.get(Space.LOG, key(end)), end));
    double share = (end + 1.0 - first) / (last + 1 - first);
    return found != null ? found.bytesThrough() : trimmedBytes + (long) (share * extent().bytes());
  }

  /** Returns entries from a position on. It stops early at one that was trimmed during the read. */
  public List<Bytes> read(Rocks rocks, long from, int maxBytes) {
    List<Bytes> entries = new ArrayList<>();
    long bytes = 0;
    if (from < first || from > last) {
      return entries;
    }
    try (View view = rocks.view();
        Scan scan =
            view.scan(Space.LOG, new KeyRange(key(from), key(last + 1)), SpaceScan.Order.FORWARD)) {
      for (long position = from;
          scan.next() && scan.key().copy().equals(key(position));
          position++) {
        Span value = scan.value();
        Bytes entry =
            Wire.decode(Stored.class, value.array(), value.from(), value.length()).entry();
        bytes += entry.length();
        if (bytes > maxBytes && !entries.isEmpty()) {
          break;
        }
        entries.add(entry);
        if (bytes >= maxBytes) {
          break;
        }
      }
    }
    return entries;
  }

  /**
   * Returns the last position that is too old or leaves too much after it, or first - 1 if none is.
   */
  public long trimPoint(Rocks rocks, long maxBytes, long oldestEpochMillis) {
    long low = first;
    long high = last + 1;
    // Usually nothing needs trimming, which a first probe at the oldest entry shows.
    for (long probe = low; low < high; probe = low + (high - low) / 2) {
      Head head = head(rocks, probe);
      // A new leader's own count may be an estimate, which must not hide a log that is too large.
      long bytesBefore =
          probe == first
              ? Math.min(trimmedBytes, head.bytesThrough())
              : head(rocks, probe - 1).bytesThrough();
      if (appendedBytes - bytesBefore > maxBytes || head.epochMillis() < oldestEpochMillis) {
        low = probe + 1;
      } else {
        high = probe;
      }
    }
    return low - 1;
  }

  private Bytes key(long position) {
    return Keys.of(firstSequence + position - first);
  }

  private Head head(Rocks rocks, long position) {
    return head(rocks.getStart(Space.LOG, key(position), Head.MOST_BYTES), position);
  }

  private static Head head(@Nullable Bytes stored, long position) {
    if (stored == null) {
      throw Failures.damaged("the change log lacks position " + position);
    }
    return Wire.decodeStart(Head.class, stored);
  }
}
