package io.anabranch.gateway.frontend;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.gateway.limits.Limits;
import io.anabranch.gateway.wire.Message;
import io.anabranch.model.type.ArrayLiterals;
import io.anabranch.model.type.Texts;
import io.anabranch.model.type.Type;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An array parameter, split into elements that are still encoded. */
record SentArray(List<byte @Nullable []> elements, boolean binary) {
  static SentArray split(byte[] raw, boolean binary, ParameterType type) {
    return binary && type.array() ? ofBinary(raw, type.element()) : ofText(raw);
  }

  private static SentArray ofText(byte[] raw) {
    List<byte @Nullable []> elements = new ArrayList<>();
    for (String element :
        ArrayLiterals.elements(Texts.fromUtf8(raw, 0, raw.length), Limits.ARRAY_ELEMENTS)) {
      elements.add(element == null ? null : element.getBytes(StandardCharsets.UTF_8));
    }
    return new SentArray(elements, false);
  }

  private static SentArray ofBinary(byte[] raw, Type element) {
    Message array = Message.within(raw);
    int dimensions = array.int32();
    array.int32(); // Whether any element is NULL.
    if (array.int32() != element.oid()) {
      throw new SqlException(
          SqlState.DATATYPE_MISMATCH, "binary data has the wrong array element type");
    }
    int length = 0;
    if (dimensions == 1) {
      length = array.int32();
      array.int32(); // The first subscript.
    } else if (dimensions != 0) {
      throw SqlException.unsupported("an array of several dimensions");
    }
    if (Integer.compareUnsigned(length, Limits.ARRAY_ELEMENTS) > 0) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "an array has more than " + Limits.ARRAY_ELEMENTS + " elements");
    }
    List<byte @Nullable []> elements = new ArrayList<>();
    while (elements.size() < length) {
      elements.add(array.value());
    }
    array.expectEnd();
    return new SentArray(elements, true);
  }
}
