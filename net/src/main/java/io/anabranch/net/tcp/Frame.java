package io.anabranch.net.tcp;

import io.anabranch.base.Bytes;
import io.anabranch.net.Envelope;
import io.anabranch.net.Transport;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.netty.handler.codec.MessageToByteEncoder;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The unit of a connection: a length, a fixed header and a body.
 *
 * @param id pairs an answer with its request; in a hello it is the protocol's version
 */
record Frame(Kind kind, long id, int group, long tag, Bytes body) {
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
  private static final List<Kind> KINDS = List.of(Kind.values());

  static Frame of(Kind kind, long id, Bytes body) {
    return new Frame(kind, id, 0, 0, body);
  }

  static Frame of(Kind kind, long id, Envelope envelope) {
    return new Frame(kind, id, envelope.group(), envelope.tag(), envelope.body());
  }

  Envelope envelope() {
    return new Envelope(group, tag, body);
  }

  static final class Encoder extends MessageToByteEncoder<Frame> {
    Encoder() {
      super(Frame.class);
    }

    @Override
    protected ByteBuf allocateBuffer(ChannelHandlerContext context, Frame frame, boolean direct) {
      return context.alloc().ioBuffer(LENGTH_BYTES + HEADER_BYTES + frame.body.length());
    }

    @Override
    protected void encode(ChannelHandlerContext context, Frame frame, ByteBuf out) {
      out.writeInt(HEADER_BYTES + frame.body.length())
          .writeByte(frame.kind.ordinal())
          .writeLong(frame.id)
          .writeInt(frame.group)
          .writeLong(frame.tag)
          .writeBytes(frame.body.array());
    }
  }

  static final class Decoder extends LengthFieldBasedFrameDecoder {
    Decoder() {
      super(
          LENGTH_BYTES + HEADER_BYTES + Transport.MAX_MESSAGE_BYTES,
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
        var body = new byte[bytes.readableBytes() - HEADER_BYTES];
        var frame =
            new Frame(
                KINDS.get(bytes.readByte()),
                bytes.readLong(),
                bytes.readInt(),
                bytes.readLong(),
                Bytes.wrap(body));
        bytes.readBytes(body);
        return frame;
      } finally {
        bytes.release();
      }
    }
  }
}
