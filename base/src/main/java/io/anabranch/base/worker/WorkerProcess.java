package io.anabranch.base.worker;

import com.google.common.util.concurrent.Uninterruptibles;
import io.anabranch.base.Bytes;
import io.anabranch.base.DurableFiles;
import io.anabranch.base.Folders;
import io.anabranch.base.QuietDisk;
import io.anabranch.base.Wire;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The node's end of one worker process. A starved worker may go on with a task long after the node
 * has given it up, so each run writes to a folder of its own, and only the node moves files out.
 */
final class WorkerProcess implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(WorkerProcess.class);

  private static final Duration BETWEEN_LOOKS = Duration.ofMillis(50);

  private record Running(
      CompletableFuture<Optional<Bytes>> result, TaskContext.Progress progress) {}

  private final WorkerSetup setup;
  private final Map<Long, Running> running = new ConcurrentHashMap<>();
  private final BlockingQueue<Pipe.Call> calls = new LinkedBlockingQueue<>();
  private final AtomicLong ids = new AtomicLong();
  private final CompletableFuture<Void> ended = new CompletableFuture<>();
  private Pipe.Pace told = new Pipe.Pace(100, false);
  private volatile long processorNanos;
  private volatile boolean answered;
  private volatile long heardAt = System.nanoTime();

  private WorkerProcess(WorkerSetup setup) {
    this.setup = setup;
  }

  static WorkerProcess start(WorkerSetup setup, List<String> launcher) {
    var worker = new WorkerProcess(setup);
    Thread.ofPlatform().daemon().name("worker-replies").start(() -> worker.live(launcher));
    return worker;
  }

  boolean hasEnded() {
    return ended.isDone();
  }

  boolean hasAnswered() {
    return answered;
  }

  long processorNanos() {
    return processorNanos;
  }

  /** Has its tasks work for only this share of the time, and use the disk as the node does. */
  synchronized void setPace(double pace) {
    var next = new Pipe.Pace((int) Math.ceil(100 * pace), QuietDisk.isShared());
    if (!next.equals(told)) {
      // A process that does not read must not make the queue grow.
      calls.remove(told);
      calls.add(next);
      told = next;
    }
  }

  synchronized double pace() {
    return told.percent() / 100.0;
  }

  long heardAt() {
    return heardAt;
  }

  /**
   * Returns nothing if the task failed there, the process ended, or it was not worth waiting for.
   */
  <R> Optional<R> run(
      WorkerTask<R> task,
      Order order,
      TaskContext.Progress progress,
      BooleanSupplier worthWaiting) {
    long id = ids.incrementAndGet();
    Path folder = setup.folder().resolve(UUID.randomUUID().toString());
    var run = new Running(new CompletableFuture<>(), progress);
    var call =
        new Pipe.Run(
            id,
            task.getClass().getName(),
            encode(task.getClass(), task),
            folder.toString(),
            setup.taskBytes());
    running.put(id, run);
    try {
      Files.createDirectories(folder);
      calls.add(call);
      return await(run, order, worthWaiting)
          .filter(_ -> order.guard(() -> moveFiles(folder, order.folder())))
          .map(result -> Wire.decode(task.resultType(), result));
    } catch (IOException e) {
      LOG.warn("Could not make a folder for the worker", e);
      return Optional.empty();
    } finally {
      running.remove(id);
      if (!run.result().isDone() && !calls.remove(call)) {
        calls.add(new Pipe.Stop(id));
      }
      discard(folder);
    }
  }

  private Optional<Bytes> await(Running run, Order order, BooleanSupplier worthWaiting) {
    while (true) {
      try {
        return Objects.requireNonNull(
            Uninterruptibles.getUninterruptibly(
                run.result(), BETWEEN_LOOKS.toNanos(), TimeUnit.NANOSECONDS));
      } catch (TimeoutException | ExecutionException _) {
        order.requireWanted();
        if (hasEnded() || !worthWaiting.getAsBoolean()) {
          return Optional.empty();
        }
      }
    }
  }

  static <T> Bytes encode(Class<T> type, Object task) {
    return Wire.encode(type, type.cast(task));
  }

  private static boolean moveFiles(Path from, Path to) {
    try {
      for (Path file : Folders.list(from)) {
        Files.move(file, to.resolve(file.getFileName()), StandardCopyOption.ATOMIC_MOVE);
      }
      return true;
    } catch (IOException e) {
      LOG.warn("Could not take the worker's files", e);
      return false;
    }
  }

  private static void discard(Path folder) {
    try {
      DurableFiles.delete(folder);
    } catch (IOException e) {
      LOG.info("{} stays until the next start: {}", folder, e.toString());
    }
  }

  private void live(List<String> launcher) {
    try {
      Process process = launch(launcher);
      ended.thenRun(process.toHandle()::destroyForcibly);
      LOG.info("Started the worker, as process {}", process.pid());
      try (var in = process.getInputStream()) {
        var pipe = new Pipe(in, process.getOutputStream());
        Thread caller = Thread.ofPlatform().daemon().name("worker-calls").start(() -> call(pipe));
        ended.thenRun(caller::interrupt);
        while (!hasEnded()) {
          hear(pipe.read(Pipe.Reply.class));
        }
      }
    } catch (IOException | RuntimeException e) {
      if (!hasEnded()) {
        LOG.warn("The worker has ended, and the node does its tasks meanwhile: {}", e.toString());
      }
    } finally {
      close();
    }
  }

  private Process launch(List<String> launcher) throws IOException {
    var command = new ArrayList<>(launcher);
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(setup.javaOptions());
    command.add(WorkerMain.class.getName());
    var builder = new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT);
    builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
    builder.environment().put(WorkerMain.NODE_VERSIONS, WorkerMain.versions());
    return builder.start();
  }

  /** A full pipe blocks its writer, so that is no thread that waits for a task. */
  private void call(Pipe pipe) {
    try {
      while (!hasEnded()) {
        pipe.write(Pipe.Call.class, calls.take());
      }
    } catch (IOException | InterruptedException _) {
      close();
    }
  }

  private void hear(Pipe.Reply reply) {
    heardAt = System.nanoTime();
    answered = true;
    switch (reply) {
      case Pipe.Pulse pulse -> processorNanos = pulse.processorNanos();
      case Pipe.Reached(long id, long rows, long bytes) ->
          ifRunning(id, run -> run.progress().reached(rows, bytes));
      case Pipe.Finished(long id, Bytes result) ->
          ifRunning(id, run -> run.result().complete(Optional.of(result)));
      case Pipe.Failed(long id, String reason) ->
          ifRunning(
              id,
              run -> {
                LOG.info("A task failed in the worker, and runs again in the node: {}", reason);
                run.result().complete(Optional.empty());
              });
    }
  }

  private void ifRunning(long id, Consumer<Running> action) {
    Optional.ofNullable(running.get(id)).ifPresent(action);
  }

  @Override
  public void close() {
    ended.complete(null);
  }
}
