package io.anabranch.raft;

import com.google.common.util.concurrent.MoreExecutors;
import io.anabranch.base.Loop;
import io.anabranch.base.Scheduler;
import java.time.Duration;
import java.util.concurrent.Executor;

/**
 * Runs a replica's tasks one at a time on whichever thread brings them, and never makes that thread
 * wait. A thread of its own would add four wake-ups to every write, at the cost of more processor
 * time than the protocol takes. No task blocks.
 */
final class Strand implements Executor {
  private final Executor sequence = MoreExecutors.newSequentialExecutor(Runnable::run);
  private final Scheduler scheduler;
  private final Loop failures;
  private boolean stopped;

  Strand(Scheduler scheduler, Loop failures) {
    this.scheduler = scheduler;
    this.failures = failures;
  }

  @Override
  public void execute(Runnable task) {
    execute(task, () -> {});
  }

  /** Runs the task, or the alternative if the replica has stopped. */
  void execute(Runnable task, Runnable ifStopped) {
    sequence.execute(() -> {
      try {
        (stopped ? ifStopped : task).run();
      } catch (RuntimeException | Error broken) {
        stopped = true;
        // A loop stops the process when its task throws.
        failures.execute(() -> {
          throw broken;
        });
      }
    });
  }

  void schedule(Duration delay, Runnable task) {
    scheduler.after(delay).thenRun(() -> execute(task));
  }

  /** For a task of this strand: drops the tasks after it. */
  void stop() {
    stopped = true;
  }
}
