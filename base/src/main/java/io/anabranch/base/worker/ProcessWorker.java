package io.anabranch.base.worker;

import io.anabranch.base.budget.Budget;
import io.anabranch.base.budget.Priority;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Metrics;
import java.util.Optional;
import java.util.function.Function;

/**
 * Gives tasks to the worker process, and to the node itself while that is dead or starved. A task
 * that fails there also runs again in the node, which has more memory and gives the real error.
 */
public final class ProcessWorker implements Worker {
  private final Budget budget;
  private final NodeWorker node;
  private final int threads;
  private final boolean besideWrites;
  private final Supervisor supervisor;
  private final Places places;

  /** Long tasks keep their place in the node to their end, so few are let in. */
  private final Places standIns;

  private final Counter inWorker = Metrics.counter("anabranch.worker.tasks", "place", "worker");

  /** The process starts with the first warm-up or long job, so a node with little data has none. */
  public ProcessWorker(Budget budget, NodeWorker node, WorkerSetup setup) {
    this.budget = budget;
    this.node = node;
    threads = setup.threads();
    besideWrites = setup.besideWrites();
    supervisor =
        new Supervisor(
            () -> WorkerProcess.start(setup, setup.launcher()),
            System::nanoTime,
            budget::machineIsFull);
    places =
        new Places(
            threads,
            System::nanoTime,
            budget::hasRoom,
            budget::givesWay,
            priority -> !setup.besideWrites() && budget.isDeferred(priority));
    standIns = Places.unguarded(Math.ceilDiv(setup.processors(), 2));
  }

  @Override
  public <R> R run(WorkerTask<R> task, Order order, TaskContext.Progress progress) {
    Optional<R> result = runInProcess(task, order, progress);
    if (result.isPresent()) {
      inWorker.increment();
      return result.get();
    }
    if (order.isShort()) {
      return node.run(task, order, progress);
    }
    try (Places.Place place = standIns.queue(order::priority, false)) {
      place.await(order::requireWanted);
      return node.run(task, order, progress);
    }
  }

  private <R> Optional<R> runInProcess(
      WorkerTask<R> task, Order order, TaskContext.Progress progress) {
    if (supervisor.usable(!order.isShort()).isEmpty()) {
      return Optional.empty();
    }
    try (Places.Place place = places.queue(order::priority, order.isShort())) {
      place.await(order::requireWanted);
      return supervisor
          .usable(false)
          .flatMap(process -> {
            process.setPace(budget.pace());
            return process.run(task, order, progress, () -> watch(process, order));
          });
    }
  }

  /** Returns whether the task is still worth waiting for. */
  private boolean watch(WorkerProcess process, Order order) {
    budget.workerRuns(order.priority());
    process.setPace(budget.pace());
    // A warm-up would be of no use in the node.
    return order.priority() == Priority.HOUSEKEEPING || supervisor.keepsUp(process);
  }

  @Override
  public <R> R runInNode(Order order, Function<TaskContext, R> work) {
    return node.runInNode(order, work);
  }

  @Override
  public int threads() {
    return threads;
  }

  @Override
  public boolean warmsUpAtStart() {
    return !besideWrites;
  }

  @Override
  public boolean claimWarmUp() {
    return supervisor.claimWarmUp();
  }

  @Override
  public void close() {
    supervisor.close();
    node.close();
  }
}
