package io.anabranch.net.tcp;

import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;

/**
 * Gathers tasks for a moment and runs them together on a network thread, so that the heartbeats of
 * all the groups between two nodes share one packet. Any thread may use it.
 */
final class UnhurriedTasks implements Executor {
  private static final int GATHERING_MILLIS = 3;

  private final EventLoop thread;
  private final List<Runnable> tasks = new ArrayList<>();
  private volatile boolean gathering;

  UnhurriedTasks(EventLoop thread) {
    this.thread = thread;
  }

  @Override
  public synchronized void execute(Runnable task) {
    if (!gathering) {
      // The timer takes the lock, since on a busy machine it can fire before the next line runs.
      thread.schedule(this::passOn, GATHERING_MILLIS, TimeUnit.MILLISECONDS);
      gathering = true;
    }
    tasks.add(task);
  }

  /** Puts the gathered tasks ahead of any that the caller gives the thread next. */
  void release() {
    if (gathering) {
      passOn();
    }
  }

  private synchronized void passOn() {
    try {
      tasks.forEach(thread::execute);
    } catch (RejectedExecutionException _) {
      // The node is stopping, and messages may be lost.
    }
    tasks.clear();
    gathering = false;
  }
}
