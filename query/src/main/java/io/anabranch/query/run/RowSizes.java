package io.anabranch.query.run;

import io.anabranch.base.Bytes;
import io.anabranch.model.type.ArrayValue;
import io.anabranch.model.type.Json;
import io.anabranch.model.type.Values;
import java.math.BigDecimal;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Estimates the heap that a decoded row takes. */
public final class RowSizes {
  private static final int ROW_OVERHEAD = 96;
  private static final int VALUE_OVERHEAD = 40;

  private RowSizes() {}

  public static long of(List<Object> row) {
    long bytes = ROW_OVERHEAD;
    for (Object value : row) {
      bytes +=
          VALUE_OVERHEAD
              + switch (value) {
                case Json json -> json.heapBytes();
                case ArrayValue array -> array.heapBytes();
                case null, default -> 2 * content(value);
              };
    }
    return bytes;
  }

  /** Returns the length of a value whose length varies, and 0 for any other. */
  static long content(@Nullable Object value) {
    return switch (value) {
      case String text -> text.length();
      case Bytes binary -> binary.length();
      case Json json -> json.toString().length();
      case ArrayValue array -> Values.weight(array);
      case BigDecimal number -> number.precision();
      case null, default -> 0;
    };
  }
}
