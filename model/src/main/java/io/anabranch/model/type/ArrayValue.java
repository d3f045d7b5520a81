package io.anabranch.model.type;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** An array of one dimension. */
public final class ArrayValue {
  public static final int MAX_ELEMENTS = 500_000;
  public static final ArrayValue EMPTY = new ArrayValue(Collections.emptyList(), 1);

  private static final int HEAP_PER_ELEMENT = 32;

  private final List<@Nullable Object> elements;
  private final int first;

  /** Kept once known, since a join with the array's own elements asks for it at each of them. */
  private volatile long heapBytes;

  /** Takes values of one type, or nulls, in a list that nobody may change. */
  public ArrayValue(List<@Nullable Object> elements, int first) {
    requireRoom(elements.size());
    this.elements = elements;
    this.first = elements.isEmpty() ? 1 : first;
    if ((long) first + elements.size() > Integer.MAX_VALUE) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED, "array lower bound is too large: " + first);
    }
  }

  public static ArrayValue of(List<? extends @Nullable Object> elements) {
    return new ArrayValue(new ArrayList<@Nullable Object>(elements), 1);
  }

  /** Throws if an array cannot have so many elements. */
  public static void requireRoom(long count) {
    if (count > MAX_ELEMENTS) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED, "an array has more than " + MAX_ELEMENTS + " elements");
    }
  }

  public static SqlException severalDimensions() {
    return SqlException.unsupported("an array of several dimensions");
  }

  public List<@Nullable Object> elements() {
    return elements;
  }

  /** Returns the subscript of the first element. */
  public int first() {
    return first;
  }

  public int size() {
    return elements.size();
  }

  /** Returns the subscript of the last element. */
  public int last() {
    return first + size() - 1;
  }

  /** Returns NULL for a subscript outside the array. */
  public @Nullable Object get(long subscript) {
    return subscript < first || subscript > last() ? null : elements.get((int) (subscript - first));
  }

  /** Returns about how much of the heap it takes. */
  public long heapBytes() {
    if (heapBytes > 0) {
      return heapBytes;
    }
    long bytes = 0;
    for (Object element : elements) {
      bytes +=
          HEAP_PER_ELEMENT
              + (element instanceof Json json ? json.heapBytes() : Values.weight(element));
    }
    heapBytes = bytes;
    return bytes;
  }

  /** Replaces each element that is not NULL. */
  public ArrayValue map(UnaryOperator<Object> change) {
    List<@Nullable Object> changed = new ArrayList<>(size());
    long bytes = 0;
    for (Object element : elements) {
      Object result = element == null ? null : change.apply(element);
      bytes += Values.weight(result);
      ArrayFormats.requireLength(bytes);
      changed.add(result);
    }
    return new ArrayValue(changed, first);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof ArrayValue array
        && first == array.first
        && elements.equals(array.elements);
  }

  @Override
  public int hashCode() {
    return 31 * elements.hashCode() + first;
  }

  @Override
  public String toString() {
    return first + ":" + elements;
  }
}
