package io.anabranch.model.type;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * An array of one dimension.
 *
 * @param elements values of one type, or nulls. Nobody may change the list
 * @param first the subscript of the first element
 */
public record ArrayValue(List<@Nullable Object> elements, int first) {
  public static final int MAX_ELEMENTS = 500_000;
  public static final ArrayValue EMPTY = new ArrayValue(Collections.emptyList(), 1);

  private static final int HEAP_PER_ELEMENT = 32;

  public ArrayValue {
    requireRoom(elements.size());
    first = elements.isEmpty() ? 1 : first;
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
    long bytes = 0;
    for (Object element : elements) {
      bytes +=
          HEAP_PER_ELEMENT
              + (element instanceof Json json ? json.heapBytes() : Values.weight(element));
    }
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
}
