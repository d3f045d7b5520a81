package io.anabranch.model.type;

import com.google.common.primitives.Ints;
import io.anabranch.base.Bytes;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Writes jsonb as bytes that sort as PostgreSQL sorts it, and reads them back. */
public final class JsonOrder {
  /** In rising order. PostgreSQL puts an empty array at the top level below every scalar. */
  private enum Tag {
    EMPTY_TOP_ARRAY,
    NULL,
    TEXT,
    DECIMAL,
    FALSE,
    TRUE,
    ARRAY,
    MEMBERS
  }

  private JsonOrder() {}

  static Bytes key(Json value) {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    if (value instanceof Json.Array array && array.elements().isEmpty()) {
      out.write(Tag.EMPTY_TOP_ARRAY.ordinal());
    } else {
      write(value, out);
    }
    return Bytes.wrap(out.toByteArray());
  }

  private static void write(Json value, ByteArrayOutputStream out) {
    switch (value) {
      case Json.Null _ -> out.write(Tag.NULL.ordinal());
      case Json.Bool(boolean truth) -> out.write((truth ? Tag.TRUE : Tag.FALSE).ordinal());
      case Json.Text(String text) -> {
        out.write(Tag.TEXT.ordinal());
        out.writeBytes(text.getBytes(StandardCharsets.UTF_8));
        out.write(0);
      }
      case Json.Decimal number -> {
        out.write(Tag.DECIMAL.ordinal());
        out.writeBytes(Numerics.sortKey(number.signum(), number.digits(), number.exponent()));
      }
      case Json.Array(List<Json> elements) -> {
        out.write(Tag.ARRAY.ordinal());
        out.writeBytes(Ints.toByteArray(elements.size()));
        elements.forEach(element -> write(element, out));
      }
      case Json.Members(Map<String, Json> members) -> {
        out.write(Tag.MEMBERS.ordinal());
        out.writeBytes(Ints.toByteArray(members.size()));
        members.forEach((name, member) -> {
          write(new Json.Text(name), out);
          write(member, out);
        });
      }
    }
  }

  /** Reads what {@link Json#sortKey} wrote. Numbers lose their trailing zeros. */
  public static Json read(ByteBuffer key) {
    return switch (Tag.values()[key.get()]) {
      case EMPTY_TOP_ARRAY -> new Json.Array(List.of());
      case NULL -> new Json.Null();
      case FALSE -> new Json.Bool(false);
      case TRUE -> new Json.Bool(true);
      case DECIMAL -> Json.Decimal.of(Numerics.fromSortKey(key));
      case TEXT -> {
        ByteArrayOutputStream text = new ByteArrayOutputStream();
        for (byte next = key.get(); next != 0; next = key.get()) {
          text.write(next);
        }
        yield new Json.Text(text.toString(StandardCharsets.UTF_8));
      }
      case ARRAY ->
          new Json.Array(IntStream.range(0, key.getInt()).mapToObj(_ -> read(key)).toList());
      case MEMBERS -> {
        Map<String, Json> members = new HashMap<>();
        for (int left = key.getInt(); left > 0; left--) {
          members.put(((Json.Text) read(key)).value(), read(key));
        }
        yield new Json.Members(members);
      }
    };
  }
}
