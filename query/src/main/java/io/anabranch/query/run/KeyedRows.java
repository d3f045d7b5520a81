package io.anabranch.query.run;

import io.anabranch.model.type.Type;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Any number of rows, found by the values that they start with. */
final class KeyedRows implements AutoCloseable {
  private static final int MOST_SIGNPOST_BYTES = 2 << 20;

  private final RowOrder order;
  private final RowStore sorted;
  private final Room room;

  /** The key of every so many rows, so that a search of spilled rows reads few blocks. */
  private List<List<Object>> signposts = new ArrayList<>();

  private long rowsPerSignpost = 16;
  private long signpostBytes;
  private boolean hasNullKey;

  KeyedRows(Execution execution, RowSource rows, List<Type> types, int keyCount) {
    this.order = RowOrder.ofAll(types.subList(0, keyCount));
    this.sorted = new RowStore(execution, types);
    this.room = new Room(execution);
    (keyCount == 0 ? rows : Sorter.sort(execution, rows, types, order, Paging.ALL))
        .drain(row -> {
          hasNullKey |= RowLists.hasNull(row.subList(0, keyCount));
          sorted.add(row);
          if (keyCount > 0 && sorted.size() % rowsPerSignpost == 0) {
            post(new ArrayList<>(row.subList(0, keyCount)));
          }
        });
    if (!signposts.stream().allMatch(room::tryHold)) {
      signposts.clear();
      room.clear();
    }
  }

  private void post(List<Object> key) {
    signposts.add(key);
    signpostBytes += RowSizes.of(key);
    while (signpostBytes > MOST_SIGNPOST_BYTES) {
      signposts =
          IntStream.range(0, signposts.size() / 2)
              .mapToObj(i -> signposts.get(2 * i + 1))
              .collect(Collectors.toCollection(ArrayList::new));
      signpostBytes = signposts.stream().mapToLong(RowSizes::of).sum();
      rowsPerSignpost *= 2;
    }
  }

  RowStore all() {
    return sorted;
  }

  boolean hasNullKey() {
    return hasNullKey;
  }

  /** Returns the position of the first row whose key is not below this one. */
  long seek(List<Object> key) {
    if (key.isEmpty()) {
      return 0;
    }
    long passed = search(key, 0, signposts.size(), i -> signposts.get((int) i));
    long from = passed * rowsPerSignpost;
    return search(
        key,
        from,
        passed == signposts.size() ? sorted.size() : from + rowsPerSignpost,
        sorted::get);
  }

  private long search(List<Object> key, long from, long to, LongFunction<List<Object>> rows) {
    long low = from;
    long high = to;
    while (low < high) {
      long middle = (low + high) >>> 1;
      if (order.compare(rows.apply(middle), key) < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  boolean hasAt(long position, List<Object> key) {
    return position < sorted.size() && order.compare(sorted.get(position), key) == 0;
  }

  @Override
  public void close() {
    sorted.close();
    room.close();
  }
}
