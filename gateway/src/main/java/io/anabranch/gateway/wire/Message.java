package io.anabranch.gateway.wire;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.type.Texts;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** One message from a client. It is a view of the reader's buffer, valid until the next read. */
public final class Message {
  private final char type;
  private final ByteBuffer body;

  Message(char type, ByteBuffer body) {
    this.type = type;
    this.body = body;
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
    return body;
  }

  public int int8() {
    require(1);
    return body.get() & 0xff;
  }

  public int int16() {
    require(2);
    return body.getShort() & 0xffff;
  }

  public int int32() {
    require(4);
    return body.getInt();
  }

  /** Reads a length and that many bytes. A length of -1 is NULL. */
  public byte @Nullable [] value() {
    int length = int32();
    if (length == -1) {
      return null;
    }
    require(length);
    byte[] value = new byte[length];
    body.get(value);
    return value;
  }

  /** Reads text that ends with a zero byte. */
  public String string() {
    int start = body.position();
    int end = start;
    while (end < body.limit() && body.get(end) != 0) {
      end++;
    }
    if (end == body.limit()) {
      throw violation("invalid string in message");
    }
    body.position(end + 1);
    return end == start
        ? ""
        : Texts.fromUtf8(body.array(), body.arrayOffset() + start, end - start);
  }

  public void expectEnd() {
    if (body.hasRemaining()) {
      throw violation("invalid message format");
    }
  }

  public static SqlException violation(String problem) {
    return new SqlException(SqlState.PROTOCOL_VIOLATION, problem);
  }

  private void require(int length) {
    if (length < 0 || length > body.remaining()) {
      throw violation("insufficient data left in message");
    }
  }
}
