package io.anabranch.base.worker;

import io.anabranch.base.budget.Budget;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Metrics;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;

/** The worker of a node that has no process for it: every task runs in the node. */
public final class NodeWorker implements Worker {
  private final int threadCount;
  private final NodeThreads threads;
  private final Places places;
  private final AtomicBoolean warmed = new AtomicBoolean();
  private final Counter inNode = Metrics.counter("anabranch.worker.tasks", "place", "node");

  /** Makes a worker that uses so many processors at most, and so much of the heap. */
  public NodeWorker(Budget budget, int processors, long heapBytes) {
    threadCount = Places.countFor(processors);
    threads = new NodeThreads(budget, TaskContext.shareOf(heapBytes, threadCount));
    // Its tasks pay the budget, which holds them back as needed.
    places = Places.unguarded(threadCount);
  }

  @Override
  public <R> R run(WorkerTask<R> task, Order order, TaskContext.Progress progress) {
    inNode.increment();
    return run(order, order.isShort(), progress, task::run);
  }

  private <R> R run(
      Order order, boolean isShort, TaskContext.Progress progress, Function<TaskContext, R> work) {
    try (Places.Place place = places.queue(order::priority, isShort)) {
      place.await(order::requireWanted);
      return threads.run(order, progress, work);
    }
  }

  @Override
  public <R> R runInNode(Order order, Function<TaskContext, R> work) {
    return run(order, true, TaskContext.Progress.UNHEARD, work);
  }

  @Override
  public int threads() {
    return threadCount;
  }

  @Override
  public boolean claimWarmUp() {
    return !warmed.getAndSet(true);
  }

  @Override
  public void close() {
    threads.close();
  }
}
