package io.anabranch.net.tcp;

import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import java.time.Duration;

/**
 * Has the listening end say that bytes are arriving, when it has long had nothing else to say. On a
 * slow link the caller's own ping may wait behind many megabytes.
 */
final class Receipts extends ChannelDuplexHandler {
  private static final long INTERVAL_NANOS = Duration.ofSeconds(2).toNanos();

  private boolean readLast;
  private long readingSinceNanos;

  @Override
  public void write(ChannelHandlerContext context, Object bytes, ChannelPromise promise) {
    readLast = false;
    context.write(bytes, promise);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object bytes) {
    if (!readLast) {
      readLast = true;
      readingSinceNanos = System.nanoTime();
    } else if (System.nanoTime() - readingSinceNanos > INTERVAL_NANOS) {
      Connections.ping(context.channel());
    }
    context.fireChannelRead(bytes);
  }
}
