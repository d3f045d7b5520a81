package io.anabranch.model.type;

import com.google.common.base.Utf8;
import com.google.common.collect.ImmutableSortedMap;
import io.anabranch.base.Bytes;
import java.math.BigDecimal;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/** A jsonb value. Its {@code toString} is the text that PostgreSQL prints. */
public sealed interface Json {

  /** Shorter keys come first, as in PostgreSQL. */
  Comparator<String> KEY_ORDER =
      Comparator.<String>comparingInt(Utf8::encodedLength).thenComparing(Texts::compare);

  /** JSON's null, which is not SQL's. */
  record Null() implements Json {
    @Override
    public String toString() {
      return "null";
    }
  }

  /** A string. */
  record Text(String value) implements Json {
    @Override
    public String toString() {
      return JsonText.quote(value);
    }
  }

  /**
   * A number, which is 0.digits times a power of ten. It is kept in decimal, since turning a long
   * one into binary and back takes far more than its length.
   *
   * @param digits with no zero at either end, and so none for zero itself
   * @param scale how many places it shows after the point
   */
  record Decimal(int signum, String digits, int exponent, int scale) implements Json {
    public static Decimal of(BigDecimal value) {
      return WrittenNumber.read(value.toString()).decimal();
    }

    public BigDecimal value() {
      return Numerics.parse(toString());
    }

    @Override
    public String toString() {
      String all =
          "0".repeat(Math.max(0, 1 - exponent))
              + digits
              + "0".repeat(exponent + scale - digits.length());
      int point = all.length() - scale;
      return (signum < 0 ? "-" : "")
          + (scale == 0 ? all : all.substring(0, point) + "." + all.substring(point));
    }
  }

  /** True or false. */
  record Bool(boolean value) implements Json {
    @Override
    public String toString() {
      return Boolean.toString(value);
    }
  }

  /** An array. */
  record Array(List<Json> elements) implements Json {
    @Override
    public String toString() {
      return JsonText.format(this);
    }
  }

  /** An object. Its members are kept in {@link #KEY_ORDER}. */
  record Members(Map<String, Json> members) implements Json {
    public Members {
      members =
          members instanceof LargeJson.Members
              ? members
              : ImmutableSortedMap.copyOf(members, KEY_ORDER);
    }

    @Override
    public String toString() {
      return JsonText.format(this);
    }
  }

  static Json parse(String text) {
    return JsonText.parse(text);
  }

  /** Refuses a text that is too long for a json or a jsonb. */
  static void checkLength(long characters) {
    JsonText.checkLength(characters);
  }

  /** Makes an array without holding many elements as objects at once. */
  static Json arrayOf(Iterable<Json> elements) {
    return JsonText.array(elements);
  }

  /** Returns an object with only that member of a stored value, if it has one with the key. */
  static Json parseOnly(String key, byte[] stored, int from, int length) {
    Json member = StoredJson.member(stored, from, length, key);
    return new Members(member == null ? Map.of() : Map.of(key, member));
  }

  /** Returns about how much heap the value takes, which for a tree is many times its text. */
  default long heapBytes() {
    long bytes = 64;
    switch (this) {
      case Text(String value) -> bytes += 2L * value.length();
      case Decimal(int signum, _, int exponent, int scale) ->
          bytes += (signum == 0 ? 1 : exponent + scale) + scale;
      case Array(LargeJson.Elements view) -> bytes += view.heapBytes();
      case Members(LargeJson.Members view) -> bytes += view.heapBytes();
      case Array(List<Json> elements) -> {
        for (Json element : elements) {
          bytes += element.heapBytes();
        }
      }
      case Members(Map<String, Json> members) -> {
        bytes += 128;
        for (var member : members.entrySet()) {
          bytes += 64 + 2L * member.getKey().length() + member.getValue().heapBytes();
        }
      }
      case Null _, Bool _ -> {}
    }
    return bytes;
  }

  /** Returns the word that jsonb_typeof gives. */
  default String typeName() {
    return switch (this) {
      case Null _ -> "null";
      case Text _ -> "string";
      case Decimal _ -> "number";
      case Bool _ -> "boolean";
      case Array _ -> "array";
      case Members _ -> "object";
    };
  }

  /** Returns prefix-free bytes that sort as PostgreSQL sorts jsonb. */
  default Bytes sortKey() {
    return JsonOrder.key(this);
  }
}
