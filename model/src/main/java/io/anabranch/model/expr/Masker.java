package io.anabranch.model.expr;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import com.google.common.io.BaseEncoding;
import io.anabranch.base.Bytes;
import io.anabranch.model.schema.MaskKind;
import io.anabranch.model.type.ArrayValue;
import io.anabranch.model.type.Inet;
import io.anabranch.model.type.Json;
import io.anabranch.model.type.Texts;
import io.anabranch.model.type.Type;
import io.anabranch.model.type.Values;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.UUID;

/**
 * Masks values under one key. A result follows from the value alone, whatever its column's width or
 * length, so that joins hold. Indexes store the results, so none may ever change.
 */
final class Masker {
  private static final BaseEncoding LETTERS = BaseEncoding.base32().lowerCase();
  private static final int BITS_OF_A_LETTER = 5;
  private static final int HASH_BYTES = 16;

  private final HashFunction hmac;
  private final Permutation permutation;

  Masker(Bytes key) {
    HashFunction derive = Hashing.hmacSha256(key.array());
    hmac = Hashing.hmacSha256(derive.hashString("hash", UTF_8).asBytes());
    permutation = new Permutation(derive.hashString("permutation", UTF_8).asBytes());
  }

  Object mask(MaskKind kind, Type type, Object value) {
    return switch (type.kind()) {
      case ARRAY -> ((ArrayValue) value).map(element -> mask(kind, type.scalar(), element));
      case TEXT, VARCHAR -> text(kind, (String) value);
      case CHAR -> Values.fit(type, text(kind, Texts.unpad((String) value)), false);
      case SMALLINT, INTEGER, BIGINT -> integer(kind, (Long) value);
      case NUMERIC -> numeric((BigDecimal) value);
      case DATE -> date((Long) value);
      case BYTEA -> Bytes.wrap(digest(((Bytes) value).array(), HASH_BYTES));
      case UUID -> {
        var bits = ByteBuffer.wrap(digest(Values.encode(type, value).array(), HASH_BYTES));
        yield new UUID(bits.getLong(), bits.getLong());
      }
      case INET -> {
        var inet = (Inet) value;
        yield new Inet(Bytes.wrap(permutation.ofBytes(inet.address().array())), inet.bits());
      }
      case JSONB -> new Json.Text(letters(((Json) value).sortKey().array()));
      case JSON -> '"' + letters(((String) value).getBytes(UTF_8)) + '"';
      default -> throw new IllegalArgumentException("no keyed mask suits " + type.sqlName());
    };
  }

  private String text(MaskKind kind, String value) {
    if (kind == MaskKind.DIGITS) {
      return permutation.ofText(value);
    }
    String hash = letters(value.getBytes(UTF_8));
    return kind == MaskKind.EMAIL ? hash + MaskKind.EMAIL_DOMAIN : hash;
  }

  private String letters(byte[] value) {
    return LETTERS.encode(digest(value, MaskKind.HASH_CHARACTERS * BITS_OF_A_LETTER / Byte.SIZE));
  }

  private byte[] digest(byte[] value, int length) {
    return Arrays.copyOf(hmac.hashBytes(value).asBytes(), length);
  }

  /** Keeps the narrowest type that holds the value, by permuting until the result has it too. */
  private long integer(MaskKind kind, long value) {
    int width = widthOf(BigInteger.valueOf(value));
    if (kind == MaskKind.HASH) {
      byte[] bytes = new byte[width];
      Values.writeLong(value, bytes, 0, width);
      do {
        bytes = permutation.ofBytes(bytes);
      } while (widthOf(new BigInteger(bytes)) != width);
      return Values.readLong(bytes, 0, width);
    }
    String digits = Long.toString(value);
    BigInteger masked;
    do {
      digits = permutation.ofText(digits);
      masked = new BigInteger(digits);
    } while (!masked.toString().equals(digits) || widthOf(masked) != width);
    return masked.longValueExact();
  }

  private static int widthOf(BigInteger value) {
    return Math.max(Short.BYTES, 2 * Integer.highestOneBit(value.bitLength() / Byte.SIZE));
  }

  /** Keeps the number of digits on each side of the point, so the result fits where it did. */
  private BigDecimal numeric(BigDecimal value) {
    if (value.signum() == 0) {
      return value;
    }
    String digits = value.stripTrailingZeros().toPlainString();
    BigDecimal masked;
    do {
      digits = permutation.ofText(digits);
      masked = new BigDecimal(digits);
    } while (!masked.stripTrailingZeros().toPlainString().equals(digits)
        || isBelowOne(masked) != isBelowOne(value));
    return masked.setScale(value.scale());
  }

  private static boolean isBelowOne(BigDecimal value) {
    return value.abs().compareTo(BigDecimal.ONE) < 0;
  }

  /** Permutes the days from 1910 to 2089 among themselves, and folds all others onto them. */
  private long date(long days) {
    return integer(MaskKind.HASH, (short) days);
  }
}
