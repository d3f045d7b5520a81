package io.anabranch.gateway.exec;

import io.anabranch.base.Bytes;
import io.anabranch.model.type.Json;
import java.math.BigDecimal;
import java.util.List;

/** Estimates the heap that a decoded row takes. */
final class RowSizes {
  private static final int ROW_OVERHEAD = 96;
  private static final int VALUE_OVERHEAD = 32;

  private RowSizes() {}

  static long of(List<Object> row) {
    long bytes = ROW_OVERHEAD;
    for (Object value : row) {
      bytes +=
          VALUE_OVERHEAD
              + switch (value) {
                case String text -> VALUE_OVERHEAD + 2L * text.length();
                case Bytes binary -> VALUE_OVERHEAD + binary.length();
                case Json json -> 4L * json.toString().length();
                case BigDecimal number -> VALUE_OVERHEAD + number.precision() / 2;
                case null, default -> 0;
              };
    }
    return bytes;
  }
}
