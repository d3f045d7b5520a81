package io.anabranch.query.run;

import io.anabranch.model.type.Type;
import java.util.List;

/** Any number of rows, found by the values that they start with. */
final class KeyedRows implements AutoCloseable {
  private final RowOrder order;
  private final RowStore sorted;
  private boolean hasNullKey;

  KeyedRows(Execution execution, RowSource rows, List<Type> types, int keyCount) {
    this.order = RowOrder.ofAll(types.subList(0, keyCount));
    this.sorted = new RowStore(execution, types);
    (keyCount == 0 ? rows : Sorter.sort(execution, rows, types, order, Paging.ALL))
        .drain(row -> {
          hasNullKey |= RowLists.hasNull(row.subList(0, keyCount));
          sorted.add(row);
        });
  }

  RowStore all() {
    return sorted;
  }

  boolean hasNullKey() {
    return hasNullKey;
  }

  /** Returns the position of the first row whose key is not below this one. */
  long seek(List<Object> key) {
    long low = 0;
    long high = key.isEmpty() ? 0 : sorted.size();
    while (low < high) {
      long middle = (low + high) >>> 1;
      if (order.compare(sorted.get(middle), key) < 0) {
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
  }
}
