package io.anabranch.net.tcp;

import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Gives up the calling end of a connection whose other end has stopped answering. Otherwise a
 * healed partition would wait for TCP's ever longer retransmissions. It runs only while a sign of
 * life is owed, so an idle connection costs no packet and no timer.
 */
final class SilenceWatch extends ChannelDuplexHandler {
  private static final Duration LOOK = Duration.ofMillis(500);
  private static final int LOOKS_BEFORE_PING = 3;

  /** Counting looks keeps a process that was paused from blaming its peer. */
  private static final int LOOKS_BEFORE_GIVING_UP = 10;

  private final BooleanSupplier awaitsAnswer;
  private final Consumer<String> giveUp;
  private boolean wroteLast;
  private boolean watching;
  private int silentLooks;

  SilenceWatch(BooleanSupplier awaitsAnswer, Consumer<String> giveUp) {
    this.awaitsAnswer = awaitsAnswer;
    this.giveUp = giveUp;
  }

  @Override
  public void write(ChannelHandlerContext context, Object bytes, ChannelPromise promise) {
    wroteLast = true;
    if (!watching) {
      watching = true;
      lookLater(context);
    }
    context.write(bytes, promise);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object bytes) {
    wroteLast = false;
    silentLooks = 0;
    context.fireChannelRead(bytes);
  }

  private void look(ChannelHandlerContext context) {
    watching = context.channel().isActive() && (wroteLast || awaitsAnswer.getAsBoolean());
    if (!watching) {
      silentLooks = 0;
    } else if (++silentLooks == LOOKS_BEFORE_GIVING_UP) {
      giveUp.accept("silent for " + LOOK.multipliedBy(silentLooks).toSeconds() + " s");
    } else {
      if (silentLooks == LOOKS_BEFORE_PING) {
        Connections.ping(context.channel());
      }
      lookLater(context);
    }
  }

  private void lookLater(ChannelHandlerContext context) {
    context.executor().schedule(() -> look(context), LOOK.toMillis(), TimeUnit.MILLISECONDS);
  }
}
