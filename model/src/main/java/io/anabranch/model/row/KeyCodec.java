package io.anabranch.model.row;

import io.anabranch.base.Bytes;
import io.anabranch.model.schema.Index;
import io.anabranch.model.schema.Layout;
import io.anabranch.model.type.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Encodes sequences of values as prefix-free keys whose byte order is their SQL order. */
public final class KeyCodec {
  private final KeyPart[] parts;

  /** One end of a range of values. */
  public record Bound(Object value, boolean inclusive) {}

  private KeyCodec(Stream<KeyPart> parts) {
    this.parts = parts.toArray(KeyPart[]::new);
  }

  public static KeyCodec forKey(Layout layout) {
    return forTypes(
        layout.key().stream()
            .map(column -> layout.fields().get(RowCodec.fieldOf(layout, column)).type())
            .toList());
  }

  public static KeyCodec forIndex(List<Index.Part> parts) {
    return new KeyCodec(
        parts.stream()
            .map(part -> new KeyPart(part.value().type(), part.descending(), part.nullsFirst())));
  }

  /** Returns the codec of ascending parts, with NULL last. */
  public static KeyCodec forTypes(List<Type> types) {
    return new KeyCodec(types.stream().map(KeyPart::ascending));
  }

  KeyPart part(int index) {
    return parts[index];
  }

  /** Encodes all parts, or the first few. */
  public Bytes encode(List<? extends @Nullable Object> values) {
    return write(values).toBytes();
  }

  private Buffer write(List<? extends @Nullable Object> values) {
    Buffer out = new Buffer();
    for (int i = 0; i < values.size(); i++) {
      parts[i].put(values.get(i), out);
    }
    return out;
  }

  /** Returns the keys that start with the given values. */
  public KeyRange prefix(List<? extends @Nullable Object> values) {
    return startingWith(encode(values));
  }

  /** Returns the keys that start with the given bytes. */
  public static KeyRange startingWith(Bytes prefix) {
    int length = prefix.length();
    while (length > 0 && prefix.array()[length - 1] == (byte) 0xFF) {
      length--;
    }
    if (length == 0) {
      return new KeyRange(prefix, null);
    }
    byte[] after = Arrays.copyOf(prefix.array(), length);
    after[length - 1]++;
    return new KeyRange(prefix, Bytes.wrap(after));
  }

  /**
   * Returns the keys that start with the prefix and whose next value is not NULL and lies between
   * the bounds. Lower and upper speak of values, also in a descending part.
   */
  public KeyRange range(
      List<? extends @Nullable Object> prefix, @Nullable Bound lower, @Nullable Bound upper) {
    boolean descending = parts[prefix.size()].descending();
    Bound first = descending ? upper : lower;
    Bound last = descending ? lower : upper;
    Bytes from =
        first == null
            ? edge(prefix, KeyPart.BELOW_VALUES)
            : edge(prefix, first.value(), !first.inclusive());
    Bytes to =
        last == null
            ? edge(prefix, KeyPart.ABOVE_VALUES)
            : edge(prefix, last.value(), last.inclusive());
    return new KeyRange(from, from.compareTo(to) > 0 ? from : to);
  }

  private Bytes edge(List<? extends @Nullable Object> prefix, byte next) {
    Buffer out = write(prefix);
    out.put(next);
    return out.toBytes();
  }

  private Bytes edge(List<? extends @Nullable Object> prefix, Object value, boolean after) {
    Buffer out = write(prefix);
    parts[prefix.size()].put(value, out);
    return after ? Objects.requireNonNull(startingWith(out.toBytes()).to()) : out.toBytes();
  }

  /**
   * Returns a value for each part. Bytes after the last part, as in an index entry, are ignored.
   */
  public List<@Nullable Object> decode(Bytes key) {
    List<@Nullable Object> values = new ArrayList<>(parts.length);
    int at = 0;
    for (KeyPart part : parts) {
      values.add(part.get(key.array(), at));
      at = part.end(key.array(), at);
    }
    return values;
  }

  /** Returns how many bytes the parts that start at an offset take. */
  public int length(byte[] key, int from) {
    int at = from;
    for (KeyPart part : parts) {
      at = part.end(key, at);
    }
    return at - from;
  }

  /** Returns whether a range is that of one value for every part. */
  public boolean fixesAll(KeyRange range) {
    byte[] key = range.from().array();
    int at = 0;
    for (KeyPart part : parts) {
      if (!part.endsWithin(key, at)) {
        return false;
      }
      at = part.end(key, at);
    }
    return range.equals(startingWith(range.from()));
  }

  /** Returns whether any of the parts that start at an offset is NULL. */
  public boolean hasNull(byte[] key, int from) {
    for (KeyPart part : parts) {
      if (KeyPart.isNull(key, from)) {
        return true;
      }
      from = part.end(key, from);
    }
    return false;
  }
}
