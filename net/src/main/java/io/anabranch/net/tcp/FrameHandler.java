package io.anabranch.net.tcp;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.timeout.IdleStateEvent;
import org.jspecify.annotations.Nullable;

/** One end of a connection, which remembers why it was closed. */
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

  /** Hears that nothing has been read for minutes. */
  abstract void idle(ChannelHandlerContext context);

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof IdleStateEvent) {
      idle(context);
    }
  }

  @Override
  public final void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
    close(context, failure.toString());
  }
}
