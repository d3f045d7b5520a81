package io.anabranch.net.tcp;

import io.netty.channel.Channel;
import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.IoRegistration;
import io.netty.channel.nio.AbstractNioChannel;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Lets a network thread sleep through the requests of gateways, and read them together once another
 * node speaks. The first request after each sleep finds the processor's caches cold, and costs
 * several times as much as the next (journal/gathering-requests.md).
 */
final class Gathering {
  /** It has the connections that end a sleep. Null if the node has several network threads. */
  private volatile @Nullable Selector urgent;

  private volatile long untilNanos = System.nanoTime();
  private volatile boolean sleeping;

  /** For a node's only thread of prompt connections. */
  IoHandlerFactory around(IoHandlerFactory sockets) {
    return loop -> {
      try {
        Selector opened = Selector.open();
        urgent = opened;
        return new Sleeper(sockets.newHandler(loop), opened);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    };
  }

  /** Has every byte of an open connection end a sleep. For its thread. */
  void wakeFor(Channel channel) {
    Selector selector = urgent;
    if (selector == null) {
      return;
    }
    try {
      ((AbstractNioChannel.NioUnsafe) channel.unsafe()).ch().register(selector, SelectionKey.OP_READ);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    // Java keeps a socket open until each of its selectors has looked again.
    channel.closeFuture().addListener(_ -> selector.selectNow(_ -> {}));
  }

  /** Any thread. */
  void gatherFor(Duration longest) {
    untilNanos = System.nanoTime() + longest.toNanos();
  }

  private final class Sleeper implements IoHandler {
    private final IoHandler sockets;
    private final Selector selector;

    Sleeper(IoHandler sockets, Selector selector) {
      this.sockets = sockets;
      this.selector = selector;
    }

    @Override
    public int run(IoHandlerContext context) {
      long now = System.nanoTime();
      if (untilNanos - now > 0) {
        sleep(context, TimeUnit.NANOSECONDS.toMillis(Math.min(untilNanos - now, context.delayNanos(now))));
      }
      return sockets.run(context);
    }

    private void sleep(IoHandlerContext context, long millis) {
      // A task that comes after the look for tasks finds this set.
      sleeping = true;
      try {
        if (millis > 0 && context.canBlock() && selector.select(_ -> {}, millis) > 0) {
          untilNanos = System.nanoTime();
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      } finally {
        sleeping = false;
      }
    }

    @Override
    public void wakeup() {
      if (sleeping) {
        selector.wakeup();
      }
      sockets.wakeup();
    }

    @Override
    public void initialize() {
      sockets.initialize();
    }

    @Override
    public IoRegistration register(IoHandle handle) throws Exception {
      return sockets.register(handle);
    }

    @Override
    public boolean isCompatible(Class<? extends IoHandle> type) {
      return sockets.isCompatible(type);
    }

    @Override
    public void prepareToDestroy() {
      sockets.prepareToDestroy();
    }

    @Override
    public void destroy() {
      sockets.destroy();
      try {
        selector.close();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }
}
