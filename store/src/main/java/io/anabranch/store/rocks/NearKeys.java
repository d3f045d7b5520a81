package io.anabranch.store.rocks;

import io.anabranch.base.Bytes;
import io.anabranch.model.row.KeyRange;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds several keys by one scan, for as long as that costs less than looking each up. It is for
 * {@linkplain LoopReads#briefly brief work}, whose scans pass few deleted entries and no disk.
 */
final class NearKeys {
  /** Fewer lookups cost less than a scan's start. */
  private static final int LEAST_KEYS = 4;

  /** A lookup costs as much as passing so many entries. */
  private static final int STEPS_OF_A_LOOKUP = 4;

  private NearKeys() {}

  /** Returns the values that it came across, and null for each key that is left to a lookup. */
  static List<@Nullable Bytes> find(View view, Space space, List<Bytes> keys) {
    List<@Nullable Bytes> values = new ArrayList<>(Collections.nCopies(keys.size(), null));
    if (keys.size() < LEAST_KEYS) {
      return values;
    }
    List<Integer> order =
        IntStream.range(0, keys.size()).boxed().sorted(Comparator.comparing(keys::get)).toList();
    var range = new KeyRange(keys.get(order.getFirst()), Keys.after(keys.get(order.getLast())));
    int steps = STEPS_OF_A_LOOKUP;
    long room = LoopReads.MOST_PEEKED_BYTES;
    try (Scan scan = view.scan(space, range, SpaceScan.Order.FORWARD)) {
      boolean more = scan.next();
      for (int place : order) {
        Span wanted = Span.of(keys.get(place));
        while (more && scan.key().compareTo(wanted) < 0) {
          more = steps-- > 0 && scan.next();
        }
        if (more && scan.key().compareTo(wanted) == 0 && (room -= scan.value().length()) > 0) {
          values.set(place, scan.value().copy());
          steps += STEPS_OF_A_LOOKUP;
        }
      }
    } catch (Miss _) {
      // A scan needs a block of each level, where filters spare a lookup most of them.
    }
    return values;
  }
}
