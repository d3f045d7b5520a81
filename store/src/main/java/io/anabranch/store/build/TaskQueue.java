package io.anabranch.store.build;

import io.anabranch.base.budget.Priority;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The tasks that wait for a builder thread, by priority. It takes no lock. Each build queues only a
 * few tasks at a time, which bounds it.
 */
final class TaskQueue {
  /** So many turns apart, a priority goes ahead of those above it, which keeps it from starving. */
  private static final int FLOOR_ONE_IN = 16;

  private final List<Queue<Runnable>> queues =
      Arrays.stream(Priority.values())
          .<Queue<Runnable>>map(_ -> new ConcurrentLinkedQueue<>())
          .toList();
  private final AtomicLong turns = new AtomicLong();

  void add(Priority priority, Runnable task) {
    queues.get(priority.ordinal()).add(task);
  }

  /** Call it at most once for each task that has been added. */
  Runnable take() {
    long turn = turns.incrementAndGet() % FLOOR_ONE_IN;
    Runnable task = turn < queues.size() ? queues.get((int) turn).poll() : null;
    // Another thread may take this one's task, and leave its own in a queue that was just empty.
    for (int i = 0; task == null; i = (i + 1) % queues.size()) {
      task = queues.get(i).poll();
    }
    return task;
  }
}
