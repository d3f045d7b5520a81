package io.anabranch.base.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.base.SystemScheduler;
import io.anabranch.base.budget.Budget;
import io.anabranch.base.budget.Priority;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(300)
class ProcessWorkerTest {
  private static final long NODE = ProcessHandle.current().pid();

  @TempDir Path folder;
  @TempDir Path scratch;
  @TempDir Path signs;
  private final SystemScheduler scheduler = new SystemScheduler();
  private final CompletableFuture<Long> firstRunner = new CompletableFuture<>();
  private volatile boolean wanted = true;

  /** Writes its process's id. In the worker it first waits while a file exists. */
  record Sign(long node, String hold, boolean fails) implements WorkerTask<Long> {
    @Override
    public Class<Long> resultType() {
      return Long.class;
    }

    @Override
    public Long run(TaskContext context) {
      long self = ProcessHandle.current().pid();
      context.report(self, 0);
      while (self != node && Files.exists(Path.of(hold))) {
        Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(5));
      }
      if (fails) {
        throw new SqlException(SqlState.OUT_OF_MEMORY, "too long");
      }
      try {
        Files.writeString(context.folder().resolve("made"), Long.toString(self));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      return self;
    }
  }

  /** Works for 400 ms, and returns in how many of those milliseconds it ran. */
  record Spin() implements WorkerTask<Long> {
    @Override
    public Class<Long> resultType() {
      return Long.class;
    }

    @Override
    public Long run(TaskContext context) {
      var ran = new BitSet();
      var watch = Stopwatch.createStarted();
      for (long at = 0; at < 400; at = watch.elapsed().toMillis()) {
        ran.set((int) at);
        context.worked(1 << 20);
      }
      return (long) ran.cardinality();
    }
  }

  private final Order order = new LongOrder();

  private class LongOrder implements Order {
    @Override
    public Path folder() {
      return folder;
    }

    @Override
    public Priority priority() {
      return Priority.AWAITED;
    }

    @Override
    public boolean isShort() {
      return false;
    }

    @Override
    public void requireWanted() {
      if (!wanted) {
        throw new CancellationException();
      }
    }
  }

  private final class ShortOrder extends LongOrder {
    @Override
    public boolean isShort() {
      return true;
    }
  }

  @AfterEach
  void stop() {
    scheduler.shutDown();
  }

  @Test
  void theProcessIsOfTheIdleClass() throws IOException {
    Set<ProcessHandle> earlier = ProcessHandle.current().children().collect(Collectors.toSet());
    try (Worker worker = worker()) {
      assertThat(worker.claimWarmUp()).isTrue();
      Optional<ProcessHandle> child = Optional.empty();
      while (child.flatMap(it -> it.info().command()).filter(it -> it.endsWith("java")).isEmpty()) {
        Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(50));
        child =
            ProcessHandle.current()
                .children()
                .filter(it ->
                    !earlier.contains(it)
                        && it.info().commandLine().orElse("").endsWith("WorkerMain"))
                .findAny();
      }
      String stat = Files.readString(Path.of("/proc/" + child.orElseThrow().pid() + "/stat"));
      assertThat(Splitter.on(' ').splitToList(stat).get(40)).as("SCHED_IDLE").isEqualTo("5");
    }
  }

  /** This process has normal priority, since on a full machine an idle one would never answer. */
  @Test
  void theProcessHandsOverOnlyWhatIsFinishedAndWanted() {
    try (var process = WorkerProcess.start(setup(), List.of())) {
      var abandoned = process.run(held(), order, this::heard, () -> !firstRunner.isDone());
      long pid = firstRunner.join();
      assertThat(abandoned).isEmpty();
      assertThat(folder).isEmptyDirectory();

      assertThat(process.run(free(false), order, this::heard, () -> true)).contains(pid);
      assertThat(folder.resolve("made")).hasContent("" + pid);
      assertThat(process.run(free(true), order, this::heard, () -> true)).isEmpty();

      assertThatThrownBy(() -> process.run(held(), order, (_, _) -> wanted = false, () -> true))
          .isInstanceOf(CancellationException.class);
      assertThat(scratch).isEmptyDirectory();
    }
    ProcessHandle.of(firstRunner.join()).ifPresent(ending -> ending.onExit().join());
  }

  @ParameterizedTest
  @ValueSource(strings = {"KILL", "STOP"})
  void theNodeDoesWhatADeadOrStarvedWorkerDoesNot(String signal) {
    try (Worker worker = worker()) {
      assertThat(worker.run(held(), order, (pid, _) -> signalUnlessNode(signal, pid)))
          .isEqualTo(NODE);
      assertThat(folder.resolve("made")).hasContent("" + NODE);
    }
  }

  @Test
  void theProcessKeepsToItsPace() {
    try (var process = WorkerProcess.start(setup(), List.of())) {
      process.setPace(0.05);
      assertThat(process.run(new Spin(), order, this::heard, () -> true).orElseThrow())
          .isBetween(1L, 100L);
    }
  }

  @Test
  void aFailureReachesTheCallerAsItWasThrown() {
    try (Worker worker = worker()) {
      assertThatThrownBy(() -> worker.run(free(true), order)).isInstanceOf(SqlException.class);
    }
  }

  @Test
  void aLongTaskInTheNodeDoesNotWaitForAShortOneToEnd() {
    var release = new CompletableFuture<Boolean>();
    try (Worker worker = worker()) {
      TaskContext.Progress hold =
          (pid, _) -> {
            firstRunner.complete(pid);
            release.join();
          };
      var brief = scheduler.spawn("short", () -> worker.run(free(false), new ShortOrder(), hold));
      assertThat(firstRunner.join()).isEqualTo(NODE);
      var lengthy =
          scheduler.spawn(
              "long", () -> worker.run(held(), order, (pid, _) -> signalUnlessNode("KILL", pid)));
      assertThat(lengthy).succeedsWithin(Duration.ofMinutes(1)).isEqualTo(NODE);
      release.complete(true);
      brief.join();
    }
  }

  @Test
  void aProcessWithOtherTimeZonesThanItsNodeTakesNoTask() {
    String older = WorkerMain.versions().replaceFirst("\\w+$", "1999a");
    try (var process =
        WorkerProcess.start(setup(), List.of("env", WorkerMain.NODE_VERSIONS + "=" + older))) {
      assertThat(process.run(free(false), order, this::heard, () -> true)).isEmpty();
    }
  }

  @Test
  void aWorkerThatCannotStartIsTriedAgainWithoutAWarmUp() {
    var later = new AtomicLong();
    List<String> missing = List.of(signs.resolve("absent").toString());
    try (var supervisor =
        new Supervisor(
            () -> WorkerProcess.start(setup(), missing),
            () -> System.nanoTime() + later.get(),
            () -> false)) {
      assertThat(supervisor.claimWarmUp()).isTrue();
      while (supervisor.usable(false).isPresent()) {
        Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(5));
      }
      later.set(Duration.ofMinutes(1).toNanos());
      assertThat(supervisor.claimWarmUp()).isFalse();
      assertThat(supervisor.usable(true)).isPresent();
    }
  }

  private static void signalUnlessNode(String signal, long pid) {
    try {
      if (pid != NODE) {
        new ProcessBuilder("bash", "-c", "kill -%s %d".formatted(signal, pid))
            .start()
            .onExit()
            .join();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void heard(long pid, long unusedBytes) {
    firstRunner.complete(pid);
  }

  private Sign held() {
    return new Sign(NODE, signs.toString(), false);
  }

  private Sign free(boolean fails) {
    return new Sign(NODE, signs.resolve("absent").toString(), fails);
  }

  private WorkerSetup setup() {
    return new WorkerSetup(scratch, 160 << 20, 2, true);
  }

  private Worker worker() {
    Budget budget = scheduler.budget();
    return new ProcessWorker(budget, new NodeWorker(budget, 2, 16 << 20), setup());
  }
}
