package io.anabranch.net.tcp;

import io.anabranch.base.Bytes;
import io.anabranch.net.Envelope;
import io.anabranch.net.Mark;
import io.anabranch.net.Reply;
import io.anabranch.net.Transport;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.netty.handler.codec.MessageToByteEncoder;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The unit of a connection: a length, a fixed header and a body.
 *
 * @param id pairs an answer with its request; in a hello it is the protocol's version
 * @param mark follows the header if there is one, which a bit beside the kind says
 */
record Frame(Kind kind, long id, int group, long tag, @Nullable Mark mark, Bytes body) {
  /** Written by position: add new kinds at the end. */
  enum Kind {
    HELLO,
    WELCOME,
    REFUSAL,
    PING,
    MESSAGE,
    REQUEST,
    ANSWER,
    FAILURE
  }

  static final Frame PING = of(Kind.PING, 0, Bytes.EMPTY);
  private static final int LENGTH_BYTES = Integer.BYTES;
  private static final int HEADER_BYTES = 1 + Long.BYTES + Integer.BYTES + Long.BYTES;
  private static final int MARK_BYTES = 2 * Long.BYTES;
  private static final int MARKED = 0x40;
  private static final List<Kind> KINDS = List.of(Kind.values());

  static Frame of(Kind kind, long id, Bytes body) {
    return new Frame(kind, id, 0, 0, null, body);
  }

  static Frame of(long id, Reply reply) {
    return new Frame(
        reply.failed() ? Kind.FAILURE : Kind.ANSWER, id, 0, 0, reply.mark(), reply.body());
  }

  static Frame of(Kind kind, long id, Envelope envelope) {
    return new Frame(kind, id, envelope.group(), envelope.tag(), envelope.seen(), envelope.body());
  }

  Envelope envelope() {
    return new Envelope(group, tag, body, mark);
  }

  Reply reply() {
    return new Reply(kind == Kind.FAILURE, body, mark);
  }

  private int length() {
    return HEADER_BYTES + (mark == null ? 0 : MARK_BYTES) + body.length();
  }

  private ByteBuf writeHead(ByteBuf out) {
    out.writeInt(length())
        .writeByte(kind.ordinal() | (mark == null ? 0 : MARKED))
        .writeLong(id)
        .writeInt(group)
        .writeLong(tag);
    return mark == null ? out : out.writeLong(mark.term()).writeLong(mark.index());
  }

  void writeTo(BlockingSocket out) throws IOException {
    out.write(writeHead(Unpooled.buffer()).writeBytes(body.array()).nioBuffer());
  }

  /** What a reader that blocks needs of a frame before it takes the body. */
  record Head(Kind kind, long id, int bodyLength) {
    static Head readFrom(BlockingSocket in) throws IOException {
      ByteBuffer head = ByteBuffer.allocate(LENGTH_BYTES + HEADER_BYTES);
      in.read(head);
      int length = head.flip().getInt();
      int first = Byte.toUnsignedInt(head.get());
      long id = head.getLong();
      int markBytes = (first & MARKED) == 0 ? 0 : MARK_BYTES;
      in.read(head.clear().limit(markBytes));
      int bodyLength = length - HEADER_BYTES - markBytes;
      if ((first & ~MARKED) >= KINDS.size()
          || bodyLength < 0
          || bodyLength > Transport.MAX_MESSAGE_BYTES) {
        throw new IOException("a frame is unreadable");
      }
      return new Head(KINDS.get(first & ~MARKED), id, bodyLength);
    }
  }

  static final class Encoder extends MessageToByteEncoder<Frame> {
    Encoder() {
      super(Frame.class);
    }

    @Override
    protected ByteBuf allocateBuffer(ChannelHandlerContext context, Frame frame, boolean direct) {
      return context.alloc().ioBuffer(LENGTH_BYTES + frame.length());
    }

    @Override
    protected void encode(ChannelHandlerContext context, Frame frame, ByteBuf out) {
      frame.writeHead(out);
      out.writeBytes(frame.body.array());
    }
  }

  static final class Decoder extends LengthFieldBasedFrameDecoder {
    Decoder() {
      super(
          LENGTH_BYTES + HEADER_BYTES + MARK_BYTES + Transport.MAX_MESSAGE_BYTES,
          0,
          LENGTH_BYTES,
          0,
          LENGTH_BYTES);
    }

    @Override
    protected @Nullable Object decode(ChannelHandlerContext context, ByteBuf in) throws Exception {
      if (!(super.decode(context, in) instanceof ByteBuf bytes)) {
        return null;
      }
      try {
        int length = bytes.readableBytes();
        int first = bytes.readByte();
        boolean marked = (first & MARKED) != 0;
        var body = new byte[length - HEADER_BYTES - (marked ? MARK_BYTES : 0)];
        var frame =
            new Frame(
                KINDS.get(first & ~MARKED),
                bytes.readLong(),
                bytes.readInt(),
                bytes.readLong(),
                marked ? new Mark(bytes.readLong(), bytes.readLong()) : null,
                Bytes.wrap(body));
        bytes.readBytes(body);
        return frame;
      } finally {
        bytes.release();
      }
    }
  }
}
