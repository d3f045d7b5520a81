package io.anabranch.gateway.wire;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlNotice;
import io.anabranch.base.SqlSubject;
import io.anabranch.net.tcp.Guest;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/**
 * Builds messages for a client and sends them in batches. Sending blocks while the client does not
 * read, which is what keeps a large result from piling up in memory.
 */
public final class MessageWriter {
  private static final int INITIAL_BYTES = 2 * 1024;
  private static final int FLUSH_BYTES = 64 * 1024;

  /** What a connection may keep while it waits for its client, as thousands do at once. */
  private static final int IDLE_BYTES = 8 * 1024;

  private final OutputStream output;
  private ByteBuffer buffer = ByteBuffer.allocate(INITIAL_BYTES);

  /** Where the last finished message ends. A message that an error interrupted is dropped. */
  private int finished;

  private long sentBytes;

  public MessageWriter(OutputStream output) {
    this.output = output;
  }

  public MessageWriter begin(char type) {
    buffer.position(finished);
    return int8(type).int32(0);
  }

  public MessageWriter int8(int value) {
    room(1).put((byte) value);
    return this;
  }

  public MessageWriter int16(int value) {
    room(2).putShort((short) value);
    return this;
  }

  public MessageWriter int32(int value) {
    room(4).putInt(value);
    return this;
  }

  public MessageWriter bytes(byte[] value) {
    return bytes(value, 0, value.length);
  }

  public MessageWriter bytes(byte[] value, int from, int to) {
    room(to - from).put(value, from, to - from);
    return this;
  }

  /** Writes a length and the bytes, or -1 for NULL. */
  public MessageWriter value(byte @Nullable [] value) {
    return value == null ? int32(-1) : int32(value.length).bytes(value);
  }

  public MessageWriter string(String value) {
    return bytes(value.replace('\0', ' ').getBytes(StandardCharsets.UTF_8)).int8(0);
  }

  public void end() {
    buffer.putInt(finished + 1, buffer.position() - finished - 1);
    finished = buffer.position();
    if (finished >= FLUSH_BYTES) {
      send();
    }
  }

  public void empty(char type) {
    begin(type).end();
  }

  /** Sends the single byte that answers a request for encryption. */
  public void answer(char answer) {
    int8(answer);
    finished = buffer.position();
    flush();
  }

  /** Returns how many bytes of whole messages have been written so far. */
  public long position() {
    return sentBytes + finished;
  }

  /** Takes back the messages since a position, unless some of them have been sent. */
  public void retractTo(long position) {
    if (position >= sentBytes) {
      finished = (int) (position - sentBytes);
    }
  }

  public void flush() {
    send();
    if (buffer.capacity() > IDLE_BYTES) {
      buffer = ByteBuffer.allocate(INITIAL_BYTES);
    }
  }

  public void error(SqlException error, @Nullable String context) {
    report('E', "ERROR", error, context);
  }

  public void fatal(SqlException error) {
    report('E', "FATAL", error, null);
  }

  public void warning(SqlException warning) {
    report('N', "WARNING", warning, null);
  }

  public void notice(SqlNotice notice) {
    report('N', "NOTICE", new SqlException(notice.state(), notice.message()), null);
  }

  private void report(char type, String severity, SqlException report, @Nullable String context) {
    begin(type);
    field('S', severity);
    field('V', severity);
    field('C', report.state().code());
    field('M', report.getMessage());
    field('D', report.detail());
    field('H', report.hint());
    field('W', context);
    SqlSubject subject = report.subject();
    if (subject != null) {
      field('s', subject.schema());
      field('t', subject.table());
      field('c', subject.column());
      field('d', subject.dataType());
      field('n', subject.constraint());
    }
    field('R', OutdatedStatement.routineOf(report));
    int8(0).end();
  }

  private void field(char code, @Nullable String text) {
    if (text != null) {
      int8(code).string(text);
    }
  }

  private void send() {
    try {
      if (finished > 0) {
        output.write(buffer.array(), 0, finished);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } finally {
      buffer.clear();
      sentBytes += finished;
      finished = 0;
    }
  }

  private ByteBuffer room(int length) {
    if (buffer.remaining() < length) {
      Guest.expect(buffer.capacity() + (long) length);
      buffer =
          ByteBuffer.allocate(Math.max(2 * buffer.capacity(), buffer.position() + length))
              .put(buffer.flip());
    }
    return buffer;
  }
}
