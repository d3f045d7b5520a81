package io.anabranch.store.build;

import io.anabranch.base.Bytes;
import io.anabranch.model.row.KeyRange;
import io.anabranch.store.rocks.Rocks;
import io.anabranch.store.rocks.Scan;
import io.anabranch.store.rocks.Space;
import io.anabranch.store.rocks.SpaceScan;
import io.anabranch.store.rocks.View;
import java.math.BigInteger;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Splits a space into ranges by halving its keys, which reads almost nothing. */
final class Ranges {
  private static final long MOST_BYTES = 64 << 20;
  private static final int RANGES_PER_THREAD = 2;

  /** Pieces are joined into ranges, so finer ones give more even ranges. */
  private static final int PIECES_PER_RANGE = 8;

  /** Ranges shrink towards the end, down to this fraction, so that all threads end together. */
  private static final int SMALLEST_ONE_IN = 6;

  private Ranges() {}

  static long targetBytes(long totalBytes, Workers workers) {
    return Math.clamp(
        totalBytes / ((long) RANGES_PER_THREAD * workers.worker().threads()),
        workers.leastRangeBytes(),
        MOST_BYTES);
  }

  /** Returns, in order, the keys at which to cut. */
  static List<Bytes> cuts(Rocks rocks, View view, Space space, long usualBytes, Workers workers) {
    long leastBytes = Math.max(workers.leastRangeBytes(), usualBytes / SMALLEST_ONE_IN);
    long left = rocks.size(space, KeyRange.ALL);
    long targetBytes = usualBytes;
    List<Bytes> cuts = new ArrayList<>();
    Deque<KeyRange> pieces = new ArrayDeque<>(List.of(KeyRange.ALL));
    long gathered = 0;
    while (!pieces.isEmpty()) {
      KeyRange piece = pieces.pop();
      long size = rocks.size(space, piece);
      Bytes middle =
          gathered + size > targetBytes && size > targetBytes / PIECES_PER_RANGE
              ? middle(view, space, piece)
              : null;
      if (middle != null) {
        pieces.push(new KeyRange(middle, piece.to()));
        pieces.push(new KeyRange(piece.from(), middle));
        continue;
      }
      gathered += size;
      if (gathered >= targetBytes && piece.to() != null) {
        cuts.add(piece.to());
        left -= gathered;
        targetBytes = Math.max(leastBytes, Math.min(usualBytes, left / workers.worker().threads()));
        gathered = 0;
      }
    }
    return cuts;
  }

  static List<KeyRange> between(Collection<Bytes> cuts) {
    List<KeyRange> ranges = new ArrayList<>();
    Bytes from = Bytes.EMPTY;
    for (Bytes cut : cuts) {
      ranges.add(new KeyRange(from, cut));
      from = cut;
    }
    ranges.add(new KeyRange(from, null));
    return ranges;
  }

  /** Returns a key with entries of the range on both sides, or null if it has fewer than two. */
  private static @Nullable Bytes middle(View view, Space space, KeyRange range) {
    Bytes first = firstKey(view, space, range, SpaceScan.Order.FORWARD);
    Bytes last = firstKey(view, space, range, SpaceScan.Order.REVERSE);
    if (first == null || last == null || first.equals(last)) {
      return null;
    }
    int length = Math.max(first.length(), last.length()) + 1;
    // The added one keeps leading zeros, and is cut off again with the sign byte.
    byte[] mean =
        number(first, length)
            .add(number(last, length))
            .shiftRight(1)
            .setBit(length * Byte.SIZE)
            .toByteArray();
    Bytes middle = Bytes.wrap(Arrays.copyOfRange(mean, 1, mean.length));
    return middle.compareTo(last) < 0 ? middle : last;
  }

  private static BigInteger number(Bytes key, int length) {
    return new BigInteger(1, Arrays.copyOf(key.array(), length));
  }

  static @Nullable Bytes firstKey(View view, Space space, KeyRange range, SpaceScan.Order order) {
    try (Scan scan = view.scan(space, range, order)) {
      return scan.next() ? scan.key().copy() : null;
    }
  }
}
