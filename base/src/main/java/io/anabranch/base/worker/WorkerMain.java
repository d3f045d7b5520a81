package io.anabranch.base.worker;

import com.google.common.util.concurrent.UncaughtExceptionHandlers;
import com.google.common.util.concurrent.Uninterruptibles;
import io.anabranch.base.Bytes;
import io.anabranch.base.QuietDisk;
import io.anabranch.base.Wire;
import io.anabranch.base.version.Release;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.zone.ZoneRulesProvider;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/** The worker's process. It runs whatever its node sends, at once, and ends with the pipe. */
final class WorkerMain {
  /** The variable in which the node gives its own {@link #versions}. */
  static final String NODE_VERSIONS = "ANABRANCH_NODE_VERSIONS";

  private static final Duration BETWEEN_PULSES = Duration.ofMillis(100);

  /** All tasks work in the same part of each period, so that the machine is free in the rest. */
  private static final long PERIOD_NANOS = Duration.ofMillis(20).toNanos();

  private final Pipe pipe = new Pipe(System.in, new FileOutputStream(FileDescriptor.out));
  private final Set<Long> wanted = ConcurrentHashMap.newKeySet();
  private final Quota quota = new Quota(Path.of("/"), System::nanoTime);
  private final Executor threads =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("task-", 0).factory());

  private volatile int pacePercent = 100;

  private WorkerMain() {}

  static void main() {
    System.setOut(System.err);
    Thread.setDefaultUncaughtExceptionHandler(UncaughtExceptionHandlers.systemExit());
    String ofNode = System.getenv(NODE_VERSIONS);
    if (!versions().equals(ofNode)) {
      System.err.printf(
          "This node has no worker until it is restarted: it runs %s, and %s is installed%n",
          ofNode, versions());
      return;
    }
    try {
      new WorkerMain().serve();
    } catch (IOException _) {
      Runtime.getRuntime().halt(0);
    }
  }

  /**
   * Names all that a computed value depends on. Any of it can be updated under a running node,
   * which must compute the same values as its worker to keep a built tree up to date.
   */
  static String versions() {
    return "Anabranch %s on JDK %s with the time zones of %s"
        .formatted(
            Release.NAME, Runtime.version(), ZoneRulesProvider.getVersions("Etc/UTC").lastKey());
  }

  private void serve() throws IOException {
    Thread.ofPlatform().daemon().name("pulse").start(this::pulse);
    while (true) {
      switch (pipe.read(Pipe.Call.class)) {
        case Pipe.Run run -> {
          wanted.add(run.id());
          threads.execute(() -> send(outcome(run)));
        }
        case Pipe.Stop stop -> wanted.remove(stop.id());
        case Pipe.Pace pace -> {
          pacePercent = pace.percent();
          QuietDisk.setShared(pace.sharesDisk());
        }
      }
    }
  }

  private void pulse() {
    while (true) {
      if (!wanted.isEmpty()) {
        send(
            new Pipe.Pulse(
                ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos()));
      }
      Uninterruptibles.sleepUninterruptibly(BETWEEN_PULSES);
    }
  }

  private Pipe.Reply outcome(Pipe.Run run) {
    var context =
        new TaskContext(
            Path.of(run.folder()),
            run.memoryBytes(),
            (rows, bytes) -> send(new Pipe.Reached(run.id(), rows, bytes)),
            new Breaks(() -> requireWanted(run.id()), this::restOwed)::take);
    try {
      var task = (WorkerTask<?>) Wire.decode(Class.forName(run.type()), run.task());
      return new Pipe.Finished(run.id(), resultOf(task, context));
    } catch (ClassNotFoundException | RuntimeException | Error e) {
      return new Pipe.Failed(run.id(), e.toString());
    } finally {
      wanted.remove(run.id());
    }
  }

  private static <R> Bytes resultOf(WorkerTask<R> task, TaskContext context) {
    return Wire.encode(task.resultType(), task.run(context));
  }

  private Duration restOwed() {
    long phase = Math.floorMod(System.nanoTime(), PERIOD_NANOS);
    return phase * 100 < PERIOD_NANOS * pacePercent
        ? quota.restOwed()
        : Duration.ofNanos(PERIOD_NANOS - phase);
  }

  private void requireWanted(long id) {
    if (!wanted.contains(id)) {
      throw new CancellationException();
    }
  }

  private void send(Pipe.Reply reply) {
    try {
      pipe.write(Pipe.Reply.class, reply);
    } catch (IOException _) {
      Runtime.getRuntime().halt(0);
    }
  }
}
