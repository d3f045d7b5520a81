package io.anabranch.gateway.wire;

import io.anabranch.base.SqlState;
import io.anabranch.gateway.limits.Limits;
import io.anabranch.gateway.limits.MessageRoom;
import io.anabranch.net.tcp.Guest;
import java.io.EOFException;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;

/** Cuts a client's bytes into messages. A lost connection is an {@link UncheckedIOException}. */
public final class MessageReader implements AutoCloseable {
  private static final int BUFFER_BYTES = 16 * 1024;
  private static final int STARTUP_BYTES = 10_000;

  /** A parameter is copied as it is parsed, decoded, made into a row and sent to a shard. */
  private static final int PARAMETER_COPIES = 6;

  private final InputStream input;
  private final MessageRoom.Place place;
  private final Runnable disconnect;
  private final byte[] buffer = new byte[BUFFER_BYTES];
  private int position;
  private int limit;
  private char lastType;

  /** Another thread may disconnect a client that stalls in a large message, to fail its read. */
  public MessageReader(InputStream input, MessageRoom room, Runnable disconnect) {
    this.disconnect = disconnect;
    this.input = input;
    this.place = room.open();
  }

  /** Reads the first packet of a connection, which has no type. */
  public Message startupPacket() {
    return body('\0', STARTUP_BYTES);
  }

  /** Reads a message from a client that has not yet proved who it is. */
  public Message authenticationMessage() {
    return body(type(), STARTUP_BYTES);
  }

  public Message next() {
    return body(type(), Limits.MESSAGE_BYTES);
  }

  /** Returns whether the client has sent bytes that no message has used. */
  public boolean hasBuffered() {
    return position < limit;
  }

  /** Returns whether the next message has begun to arrive and is of this type. It never waits. */
  public boolean nextIs(char type) {
    return hasBuffered() && buffer[position] == type;
  }

  /** Returns whether a Sync or a Query has arrived whole, with all before it. It never waits. */
  public boolean holdsWholeBatch() {
    ByteBuffer rest = ByteBuffer.wrap(buffer, position, limit - position);
    while (rest.remaining() > Integer.BYTES) {
      byte type = rest.get();
      int length = rest.getInt() - Integer.BYTES;
      if (length < 0 || length > rest.remaining()) {
        return false;
      }
      if (type == 'S' || type == 'Q') {
        return true;
      }
      rest.position(rest.position() + length);
    }
    return false;
  }

  /** Waits until the next message has begun to arrive. The last one is no longer valid. */
  public void awaitMore() {
    fill(1);
  }

  /** Returns the client's stream, on which a write that stalls counts as silence too. */
  public OutputStream watching(OutputStream output) {
    return new FilterOutputStream(output) {
      @Override
      public void write(byte[] bytes, int offset, int length) {
        for (int sent = 0; sent < length; sent += MessageRoom.UNIT_BYTES) {
          int from = offset + sent;
          int count = Math.min(length - sent, MessageRoom.UNIT_BYTES);
          place.awaitClient(() -> writeUnit(bytes, from, count), disconnect);
        }
      }

      private void writeUnit(byte[] bytes, int from, int count) {
        try {
          out.write(bytes, from, count);
        } catch (IOException e) {
          throw new UncheckedIOException(e);
        }
      }
    };
  }

  @Override
  public void close() {
    place.leave();
  }

  private char type() {
    // The parameters of a Bind are copied by the Execute that follows it, or follows its Describe.
    if (lastType != 'B' && lastType != 'D') {
      place.leave();
    }
    fill(1);
    lastType = (char) (buffer[position++] & 0xff);
    return lastType;
  }

  private Message body(char type, int maxBytes) {
    fill(4);
    int length = ByteBuffer.wrap(buffer).getInt(position) - 4;
    position += 4;
    if (length < 0) {
      throw new FatalException(SqlState.PROTOCOL_VIOLATION, "invalid message length");
    }
    if (length > maxBytes) {
      throw new FatalException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a message of " + length + " bytes is over the limit of " + maxBytes + " bytes");
    }
    if (length > buffer.length) {
      Guest.stepAside();
      if (place.take(length, type == 'B' ? PARAMETER_COPIES : 1)) {
        return new Message(type, ByteBuffer.wrap(largeBody(length)));
      }
      skip(length);
      return Message.withoutRoom(type);
    }
    fill(length);
    position += length;
    return new Message(type, ByteBuffer.wrap(buffer, position - length, length));
  }

  private void skip(int length) {
    for (int left = length; left > 0; ) {
      fill(1);
      int skipped = Math.min(left, limit - position);
      position += skipped;
      left -= skipped;
    }
  }

  private byte[] largeBody(int length) {
    byte[] body = new byte[length];
    int filled = limit - position;
    System.arraycopy(buffer, position, body, 0, filled);
    position = limit;
    while (filled < length) {
      int from = filled;
      int to = Math.min(length, from + MessageRoom.UNIT_BYTES);
      place.awaitClient(() -> readFully(body, from, to), disconnect);
      filled = to;
    }
    return body;
  }

  private void readFully(byte[] target, int from, int to) {
    for (int at = from; at < to; ) {
      at += read(target, at, to);
    }
  }

  private void fill(int length) {
    if (limit - position >= length) {
      return;
    }
    System.arraycopy(buffer, position, buffer, 0, limit - position);
    limit -= position;
    position = 0;
    // Room that is still held is for a Bind whose Execute is late. Its portal is counted elsewhere.
    place.awaitClient(
        () -> {
          while (limit < length) {
            limit += read(buffer, limit, buffer.length);
          }
        },
        place::leave);
  }

  private int read(byte[] target, int from, int to) {
    try {
      int count = input.read(target, from, to - from);
      if (count < 0) {
        throw new EOFException("the client closed the connection");
      }
      return count;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
