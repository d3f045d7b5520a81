package io.anabranch.net.tcp;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.timeout.IdleState;
import io.netty.handler.timeout.IdleStateEvent;
import org.jspecify.annotations.Nullable;

/** Keeps a connection alive, and closes it on an error or on silence. */
abstract class FrameHandler extends SimpleChannelInboundHandler<Frame> {
  private @Nullable String closeReason;

  FrameHandler() {
    super(Frame.class);
  }

  final String closeReason() {
    return closeReason == null ? "the connection closed" : closeReason;
  }

  final void close(ChannelHandlerContext context, String reason) {
    // Closing fails the writes that are pending, and those failures are not the cause.
    if (closeReason == null) {
      closeReason = reason;
    }
    context.close();
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof IdleStateEvent idle) {
      if (idle.state() == IdleState.READER_IDLE) {
        close(context, "silent for " + Connections.LONGEST_SILENCE.toSeconds() + " s");
      } else {
        context.writeAndFlush(Frame.PING);
      }
    }
  }

  @Override
  public final void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
    close(context, failure.toString());
  }
}
