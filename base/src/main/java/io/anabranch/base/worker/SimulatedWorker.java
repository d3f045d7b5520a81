package io.anabranch.base.worker;

import io.anabranch.base.Scheduler;
import io.anabranch.base.Wire;
import java.util.function.Function;

/**
 * Runs tasks in the order that a scheduler picks, and charges nothing for them. Some travel as they
 * would to a process, are killed there, and run again.
 */
public final class SimulatedWorker implements Worker {
  private static final int KILLED_ONE_IN = 8;

  private static final class Killed extends RuntimeException {}

  private final Scheduler scheduler;
  private final int memoryBytes;

  public SimulatedWorker(Scheduler scheduler, int memoryBytes) {
    this.scheduler = scheduler;
    this.memoryBytes = memoryBytes;
  }

  @Override
  public <R> R run(WorkerTask<R> task, Order order, TaskContext.Progress progress) {
    if (scheduler.random().nextInt(KILLED_ONE_IN) == 0) {
      runToNoEnd(task, order, progress);
    }
    return offload(order, progress, task::run);
  }

  /** It dies at its first report, or else with its files written and its result untold. */
  private void runToNoEnd(WorkerTask<?> task, Order order, TaskContext.Progress progress) {
    WorkerTask<?> sent = Wire.decode(task.getClass(), WorkerProcess.encode(task.getClass(), task));
    try {
      offload(
          order,
          (rows, bytes) -> {
            progress.reached(rows, bytes);
            throw new Killed();
          },
          sent::run);
    } catch (Killed _) {
      // What it has left stays, for the next run to meet.
    }
  }

  @Override
  public <R> R runInNode(Order order, Function<TaskContext, R> work) {
    return offload(order, TaskContext.Progress.UNHEARD, work);
  }

  private <R> R offload(Order order, TaskContext.Progress progress, Function<TaskContext, R> work) {
    var context = new TaskContext(order.folder(), memoryBytes, progress, order::requireWanted);
    return scheduler.await(scheduler.offload(() -> order.guard(() -> work.apply(context))));
  }

  @Override
  public int threads() {
    return 2;
  }

  @Override
  public boolean claimWarmUp() {
    return false;
  }

  @Override
  public void close() {}
}
