package io.anabranch.model.row;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import io.anabranch.base.Bytes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Turns the rows that are stored in {@link Slots} into rows of the table's layout, and back. It is
 * immutable.
 *
 * <p>A stored row ends before any last fields that it would read the same without. So a row has one
 * stored form, whenever it was written, and a writer need not read the row that it replaces.
 */
public final class SlotCodec {
  /** Every statement opens its table anew. Weak keys are compared by identity, which is quick. */
  private static final LoadingCache<Slots, SlotCodec> COMPILED =
      CacheBuilder.newBuilder().weakKeys().build(CacheLoader.from(SlotCodec::new));

  private final int count;
  private final int shownCount;

  /** How many slots every row has. */
  private final int required;

  /** The absent fields of all slots, end to end, and where each starts. */
  private final byte[] absent;

  private final int[] absentStarts;

  /** For each slot, its field in the layout, or -1. */
  private final int[] fields;

  /** The layout's columns, as pairs of a first slot and the slot after the last. */
  private final int[] runs;

  public static SlotCodec of(Slots slots) {
    return COMPILED.getUnchecked(slots);
  }

  private SlotCodec(Slots slots) {
    count = slots.slots().size();
    shownCount = slots.shown().size();
    absentStarts = new int[count + 1];
    fields = new int[count];
    Buffer absents = new Buffer();
    int least = 0;
    for (int i = 0; i < count; i++) {
      Slots.Slot slot = slots.slots().get(i);
      if (slot.absent() == null) {
        least = i + 1;
      } else {
        absents.put(slot.absent().array());
      }
      absentStarts[i + 1] = absents.length();
      fields[i] = slot.column() == null ? -1 : slots.shown().indexOf(slot.column());
    }
    required = least;
    absent = absents.toBytes().array();
    runs = runs(slots);
  }

  private static int[] runs(Slots slots) {
    List<Integer> runs = new ArrayList<>();
    for (int slot : slots.shown().stream().mapToInt(slots::placeOf).toArray()) {
      if (!runs.isEmpty() && runs.getLast() == slot) {
        runs.set(runs.size() - 1, slot + 1);
      } else {
        runs.addAll(List.of(slot, slot + 1));
      }
    }
    return runs.stream().mapToInt(Integer::intValue).toArray();
  }

  public Bytes shown(Bytes stored) {
    return shown(stored.array(), 0, stored.length());
  }

  /** Returns a stored row in the table's layout. */
  public Bytes shown(byte[] stored, int from, int length) {
    int[] starts = new int[count + 1];
    int present = RowFormat.split(stored, from, length, required, starts);
    int size = 1;
    for (int i = 0; i < runs.length; i += 2) {
      int first = runs[i];
      int end = runs[i + 1];
      size += starts[Math.min(end, present)] - starts[Math.min(first, present)];
      size += absentStarts[Math.max(end, present)] - absentStarts[Math.max(first, present)];
    }
    byte[] row = new byte[size];
    row[0] = RowFormat.VERSION;
    int at = 1;
    for (int i = 0; i < runs.length; i += 2) {
      int first = runs[i];
      int end = runs[i + 1];
      if (first < present) {
        at = copy(stored, starts[first], starts[Math.min(end, present)], row, at);
      }
      if (end > present) {
        at = copy(absent, absentStarts[Math.max(first, present)], absentStarts[end], row, at);
      }
    }
    return Bytes.wrap(row);
  }

  private static int copy(byte[] source, int from, int to, byte[] target, int at) {
    System.arraycopy(source, from, target, at, to - from);
    return at + to - from;
  }

  /** Returns the stored form of a row of the table's layout. */
  public Bytes stored(Bytes row) {
    RowView view = new RowView(shownCount).wrap(row);
    Buffer out = new Buffer();
    RowFormat.begin(out);
    int end = out.length();
    for (int slot = 0; slot < count; slot++) {
      int start = out.length();
      if (fields[slot] >= 0) {
        view.copyFields(fields[slot], fields[slot], out);
      } else {
        RowFormat.putNull(out);
      }
      if (!Arrays.equals(
          out.array(), start, out.length(), absent, absentStarts[slot], absentStarts[slot + 1])) {
        end = out.length();
      }
    }
    return Bytes.wrap(Arrays.copyOf(out.array(), end));
  }

  /** Returns a stored row without the values of dropped columns. */
  public Bytes purged(Bytes stored) {
    return stored(shown(stored));
  }
}
