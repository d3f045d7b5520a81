package io.anabranch.protocol.sql;

import io.anabranch.base.Bytes;
import io.anabranch.model.type.Type;
import io.anabranch.model.type.Values;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Values in their stored encoding, whose types both sides know from the plan. */
public record Tuple(List<@Nullable Bytes> values) {
  public static Tuple of(List<Type> types, List<@Nullable Object> values) {
    var encoded = new ArrayList<@Nullable Bytes>(types.size());
    for (int i = 0; i < types.size(); i++) {
      Object value = values.get(i);
      encoded.add(value == null ? null : Values.encode(types.get(i), value));
    }
    return new Tuple(encoded);
  }

  public List<@Nullable Object> decode(List<Type> types) {
    var decoded = new ArrayList<@Nullable Object>(types.size());
    for (int i = 0; i < types.size(); i++) {
      Bytes value = values.get(i);
      decoded.add(value == null ? null : Values.decode(types.get(i), value));
    }
    return decoded;
  }

  /** Returns roughly the memory that it takes, so that rows of no or tiny values count too. */
  public int weight() {
    int bytes = 48;
    for (Bytes value : values) {
      bytes += value == null ? 4 : 36 + value.length();
    }
    return bytes;
  }
}
