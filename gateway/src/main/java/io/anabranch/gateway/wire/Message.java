package io.anabranch.gateway.wire;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.type.Texts;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** One message from a client. It is a view of the reader's buffer, valid until the next read. */
public final class Message {
  private final char type;
  private final @Nullable ByteBuffer body;

  Message(char type, @Nullable ByteBuffer body) {
    this.type = type;
    this.body = body;
  }

  /** Returns a message that had to be dropped. Reading it fails, which fails its statement. */
  static Message withoutRoom(char type) {
    return new Message(type, null);
  }

  /** Reads a value that is laid out as a message is. */
  public static Message within(byte[] value) {
    return new Message('B', ByteBuffer.wrap(value));
  }

  public char type() {
    return type;
  }

  /** Returns the bytes that have not been read. */
  public ByteBuffer rest() {
    if (body == null) {
      throw new SqlException(
          SqlState.OUT_OF_MEMORY,
          "out of memory for a large message",
          "Other connections' large messages have filled the gateway.",
          "Try again, or send fewer at a time.");
    }
    return body;
  }

  public int int8() {
    require(1);
    return rest().get() & 0xff;
  }

  public int int16() {
    require(2);
    return rest().getShort() & 0xffff;
  }

  public int int32() {
    require(4);
    return rest().getInt();
  }

  /** Reads a length and that many bytes. A length of -1 is NULL. */
  public byte @Nullable [] value() {
    int length = int32();
    if (length == -1) {
      return null;
    }
    require(length);
    byte[] value = new byte[length];
    rest().get(value);
    return value;
  }

  /** Reads text that ends with a zero byte. */
  public String string() {
    ByteBuffer bytes = rest();
    int start = bytes.position();
    int end = start;
    while (end < bytes.limit() && bytes.get(end) != 0) {
      end++;
    }
    if (end == bytes.limit()) {
      throw violation("invalid string in message");
    }
    bytes.position(end + 1);
    return end == start
        ? ""
        : Texts.fromUtf8(bytes.array(), bytes.arrayOffset() + start, end - start);
  }

  public void expectEnd() {
    if (rest().hasRemaining()) {
      throw violation("invalid message format");
    }
  }

  public static SqlException violation(String problem) {
    return new SqlException(SqlState.PROTOCOL_VIOLATION, problem);
  }

  private void require(int length) {
    if (length < 0 || length > rest().remaining()) {
      throw violation("insufficient data left in message");
    }
  }
}
