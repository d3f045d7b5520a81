package io.anabranch.gateway.frontend;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.gateway.wire.Message;
import java.util.ArrayList;
import java.util.List;

/** Which values of a message are in binary rather than text: none, all, or one code for each. */
record Formats(List<Boolean> codes) {
  static final Formats TEXT = new Formats(List.of());

  static Formats read(Message message) {
    int count = message.int16();
    List<Boolean> codes = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      int code = message.int16();
      if (code > 1) {
        throw new SqlException(
            SqlState.INVALID_PARAMETER_VALUE, "unsupported format code: " + code);
      }
      codes.add(code == 1);
    }
    return new Formats(codes);
  }

  void requireFor(int count, String what) {
    if (codes.size() > 1 && codes.size() != count) {
      throw Message.violation(
          "bind message has " + codes.size() + " formats but " + count + " " + what);
    }
  }

  boolean isBinary(int position) {
    return !codes.isEmpty() && codes.get(codes.size() == 1 ? 0 : position);
  }
}
