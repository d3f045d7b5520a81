package io.anabranch.model.expr;

import static io.anabranch.model.type.Type.Kind.BYTEA;
import static io.anabranch.model.type.Type.Kind.INTEGER;
import static io.anabranch.model.type.Type.Kind.TEXT;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import com.google.common.base.Preconditions;
import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import io.anabranch.base.Bytes;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.type.TextFormat;
import io.anabranch.model.type.Texts;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import java.util.HexFormat;
import java.util.Locale;

/** The functions of bytea: parts, digests and text encodings. */
final class ByteFunctions {
  private static final Base64.Encoder BASE64 = Base64.getMimeEncoder(76, new byte[] {'\n'});

  @SuppressWarnings("deprecation") // SQL's md5() is MD5.
  private static final HashFunction MD5 = Hashing.md5();

  private ByteFunctions() {}

  static void defineIn(Library library) {
    library.define("length octet_length", INTEGER, BYTEA).as(a -> (long) a.bytes(0).length);
    library
        .define("||", BYTEA, BYTEA, BYTEA)
        .as(a -> {
          TextFunctions.checkLength((long) a.bytes(0).length + a.bytes(1).length);
          return Bytes.wrap(
              ByteBuffer.allocate(a.bytes(0).length + a.bytes(1).length)
                  .put(a.bytes(0))
                  .put(a.bytes(1))
                  .array());
        });
    library.define("substring substr", BYTEA, BYTEA, INTEGER).as(a -> slice(a, Long.MAX_VALUE));
    library
        .define("substring substr", BYTEA, BYTEA, INTEGER, INTEGER)
        .as(a -> slice(a, TextFunctions.substringEnd(a)));
    library.define("md5", TEXT, TEXT).as(a -> MD5.hashString(a.text(0), UTF_8).toString());
    library.define("md5", TEXT, BYTEA).as(a -> MD5.hashBytes(a.bytes(0)).toString());
    library
        .define("sha256", BYTEA, BYTEA)
        .as(a -> Bytes.wrap(Hashing.sha256().hashBytes(a.bytes(0)).asBytes()));
    library
        .define("sha512", BYTEA, BYTEA)
        .as(a -> Bytes.wrap(Hashing.sha512().hashBytes(a.bytes(0)).asBytes()));
    library
        .define("encode", TEXT, BYTEA, TEXT)
        .as(a -> TextFunctions.checked(encode(a.bytes(0), a.text(1))));
    library
        .define("decode", BYTEA, TEXT, TEXT)
        .revised(Revisions.whenArgument(1, String.class, "base64"::equalsIgnoreCase))
        .as(a -> decode(a.text(0), a.text(1), a.revised()));
    library
        .define("convert_to", BYTEA, TEXT, TEXT)
        .as(a -> {
          checkUtf8(a.text(1));
          return Bytes.utf8(a.text(0));
        });
    library
        .define("convert_from", TEXT, BYTEA, TEXT)
        .as(a -> {
          checkUtf8(a.text(1));
          return Texts.fromUtf8(a.bytes(0), 0, a.bytes(0).length);
        });
  }

  private static Bytes slice(Arguments a, long end) {
    int from = Math.clamp(a.integer(1) - 1, 0, a.bytes(0).length);
    return Bytes.wrap(
        Arrays.copyOfRange(a.bytes(0), from, Math.clamp(end, from, a.bytes(0).length)));
  }

  private static String encode(byte[] bytes, String encoding) {
    return switch (encoding.toLowerCase(Locale.ROOT)) {
      case "hex" -> HexFormat.of().formatHex(bytes);
      // PostgreSQL also ends a full last line, which holds 57 bytes.
      case "base64" ->
          BASE64.encodeToString(bytes) + ((bytes.length > 0 && bytes.length % 57 == 0) ? "\n" : "");
      case "escape" -> {
        StringBuilder out = new StringBuilder();
        for (byte next : bytes) {
          out.append(
              next <= 0
                  ? "\\%03o".formatted(next & 0xFF)
                  : next == '\\' ? "\\\\" : Character.toString(next));
        }
        yield out.toString();
      }
      default -> throw unknown(encoding);
    };
  }

  private static Bytes decode(String text, String encoding, boolean revised) {
    return switch (encoding.toLowerCase(Locale.ROOT)) {
      case "hex" -> TextFormat.parseHex(text);
      case "escape" -> TextFormat.parseEscapedBytes(text);
      case "base64" -> {
        try {
          yield Bytes.wrap(
              revised ? base64(text) : Base64.getDecoder().decode(text.replaceAll("\\s", "")));
        } catch (IllegalArgumentException e) {
          throw new SqlException(SqlState.INVALID_PARAMETER_VALUE, "invalid base64 sequence");
        }
      }
      default -> throw unknown(encoding);
    };
  }

  /** PostgreSQL reads on after the first padding, and cuts every later group as short as that. */
  private static byte[] base64(String text) {
    String digits = CharMatcher.anyOf(" \t\r\n").removeFrom(text);
    int padding = digits.indexOf('=');
    Preconditions.checkArgument(digits.length() % 4 == 0 && (padding < 0 || padding % 4 >= 2));
    byte[] bytes = Base64.getDecoder().decode(digits.replace('=', 'A'));
    if (padding < 0) {
      return bytes;
    }
    int length = padding / 4 * 3;
    for (int group = length; group < bytes.length; group += 3) {
      System.arraycopy(bytes, group, bytes, length, padding % 4 - 1);
      length += padding % 4 - 1;
    }
    return Arrays.copyOf(bytes, length);
  }

  private static void checkUtf8(String encoding) {
    if (!encoding.replace("-", "").equalsIgnoreCase("utf8")) {
      throw SqlException.unsupported("encoding " + encoding);
    }
  }

  private static SqlException unknown(String encoding) {
    return new SqlException(
        SqlState.INVALID_PARAMETER_VALUE, "unrecognized encoding: \"" + encoding + "\"");
  }
}
