package io.anabranch.net.tcp;

import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.IoRegistration;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import org.jspecify.annotations.Nullable;

/** A network thread that runs the {@link Guest}s that it has woken, between two rounds of reads. */
final class Host implements IoHandler {
  /** The rest of a longer round goes to other threads, so that a backlog can use other cores. */
  private static final long ROUND_NANOS = Duration.ofMillis(1).toNanos();

  private static final ThreadLocal<Host> CURRENT = new ThreadLocal<>();

  private final IoHandler sockets;
  private final Executor loop;
  private final Queue<Guest> woken = new ArrayDeque<>();
  private volatile boolean hosting;

  private Host(IoHandler sockets, Executor loop) {
    this.sockets = sockets;
    this.loop = loop;
  }

  static IoHandlerFactory around(IoHandlerFactory sockets) {
    return loop -> new Host(sockets.newHandler(loop), loop);
  }

  /** Returns the host whose own code is running, which a guest's is not. */
  static @Nullable Host current() {
    return Thread.currentThread().isVirtual() ? null : CURRENT.get();
  }

  void admit(Guest guest) {
    try {
      if (woken.isEmpty()) {
        loop.execute(this::runGuests);
      }
      woken.add(guest);
    } catch (RejectedExecutionException stopping) {
      guest.resumeElsewhere();
    }
  }

  private void runGuests() {
    hosting = true;
    long start = System.nanoTime();
    long now = start;
    for (Guest guest = woken.poll(); guest != null; guest = woken.poll()) {
      if (now - start < ROUND_NANOS) {
        now = guest.resumeHere(now);
      } else {
        guest.resumeElsewhere();
      }
    }
    hosting = false;
  }

  /** Netty takes a guest for another thread, and would make three system calls to wake itself. */
  @Override
  public void wakeup() {
    if (!hosting) {
      sockets.wakeup();
    }
  }

  @Override
  public void initialize() {
    CURRENT.set(this);
    sockets.initialize();
  }

  @Override
  public int run(IoHandlerContext context) {
    return sockets.run(context);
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
  }
}
