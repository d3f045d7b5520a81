package io.anabranch.net;

import com.google.common.hash.Hashing;
import io.anabranch.base.Bytes;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.base.Wire;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/**
 * An encoded request or message, with the group and the class that it is for.
 *
 * @param seen what the caller has seen of the group, if it has a {@link Witness}
 */
public record Envelope(int group, long tag, Bytes body, @Nullable Mark seen) {
  private static final ClassValue<Long> TAGS =
      new ClassValue<>() {
        @Override
        protected Long computeValue(Class<?> type) {
          return Hashing.farmHashFingerprint64()
              .hashString(type.getName(), StandardCharsets.UTF_8)
              .asLong();
        }
      };

  public static Envelope of(int group, Object content) {
    return of(group, content, null);
  }

  static Envelope of(int group, Object content, @Nullable Mark seen) {
    return new Envelope(
        group, tagOf(content.getClass()), encode(content.getClass(), content), seen);
  }

  public static long tagOf(Class<?> type) {
    return TAGS.get(type);
  }

  static <T> Bytes encode(Class<T> type, Object value) {
    // Plain bytes, such as the pieces of a file, are not worth a copy.
    Bytes body = value instanceof Bytes plain ? plain : Wire.encode(type, type.cast(value));
    if (body.length() > Transport.MAX_MESSAGE_BYTES) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a message of %d bytes is over the limit of %d"
              .formatted(body.length(), Transport.MAX_MESSAGE_BYTES));
    }
    return body;
  }
}
