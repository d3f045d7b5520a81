package io.anabranch.base;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class ThreadLoopTest {
  private final Loop loop = new SystemScheduler().loop("test");

  @AfterEach
  void close() {
    loop.close();
  }

  @Test
  void anIdleLoopRunsABriefTaskOnItsCaller() {
    var ranOn = new CompletableFuture<Thread>();
    loop.executeBrief(() -> ranOn.complete(Thread.currentThread()));
    assertThat(ranOn).isCompletedWithValue(Thread.currentThread());
  }

  @Test
  void aBusyLoopNeverMakesTheCallerWait() {
    var release = new CompletableFuture<Void>();
    var ranOn = new CompletableFuture<Thread>();
    loop.execute(release::join);
    loop.executeBrief(() -> ranOn.complete(Thread.currentThread()));
    assertThat(ranOn).isNotDone();
    release.complete(null);
    assertThat(ranOn.join()).isNotEqualTo(Thread.currentThread());
  }

  @Test
  void aTaskNeverRunsInsideAnother() {
    var steps = new ArrayList<String>();
    loop.executeBrief(() -> {
      loop.executeBrief(() -> steps.add("inner"));
      steps.add("outer");
    });
    loop.close();
    assertThat(steps).containsExactly("outer", "inner");
  }

  @Test
  void aCallerAlsoRunsAFewOfTheBriefTasksThatItsOwnGives() {
    var threads = new ArrayList<Thread>();
    var order = new ArrayList<Integer>();
    loop.executeBrief(() ->
        IntStream.range(0, 100)
            .forEach(number ->
                loop.executeBrief(() -> {
                  threads.add(Thread.currentThread());
                  order.add(number);
                })));
    loop.close();
    assertThat(order).hasSize(100).isSorted();
    assertThat(threads.getFirst()).isEqualTo(Thread.currentThread());
    assertThat(threads.getLast()).isNotEqualTo(Thread.currentThread());
  }

  @Test
  void aBriefTaskCancelsATimerThatIsAlreadyDue() {
    var fired = new AtomicBoolean();
    loop.executeBrief(() -> {
      Loop.Timer timer = loop.schedule(Duration.ZERO, () -> fired.set(true));
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(100));
      timer.cancel();
    });
    loop.close();
    assertThat(fired).isFalse();
  }

  @Test
  void aClosedLoopRunsNothing() {
    var ran = new AtomicBoolean();
    loop.close();
    loop.executeBrief(() -> ran.set(true));
    assertThat(ran).isFalse();
  }

  @Test
  void tasksOfManyCallersRunOneAtATimeInEachCallersOrder() {
    int callers = 4;
    int tasks = 50_000;
    var seen = new ArrayList<Integer>();
    try (var threads = Executors.newFixedThreadPool(callers)) {
      for (int caller = 0; caller < callers; caller++) {
        int first = caller * tasks;
        threads.execute(() ->
            IntStream.range(first, first + tasks)
                .forEach(number -> {
                  Executor way = number % 1000 == 0 ? loop : loop::executeBrief;
                  way.execute(() -> seen.add(number));
                }));
      }
    }
    loop.close();
    assertThat(seen.stream().collect(Collectors.groupingBy(number -> number / tasks)).values())
        .hasSize(callers)
        .allSatisfy(numbers -> assertThat(numbers).hasSize(tasks).isSorted());
  }

  @Test
  void aTaskThatSpinsComesToCountAsBlockedAtEveryLook() {
    var spinning =
        new ThreadLoop(
            "spinning",
            new ScheduledThreadPoolExecutor(1),
            new BorrowedTime(System.nanoTime()),
            Duration.ofMillis(50));
    var stop = new AtomicBoolean();
    var thread = new CompletableFuture<Thread>();
    spinning.execute(() -> {
      thread.complete(Thread.currentThread());
      while (!stop.get()) {
        Thread.onSpinWait();
      }
    });
    try {
      long id = thread.join().threadId();
      LongSupplier used = () -> ManagementFactory.getThreadMXBean().getThreadCpuTime(id);
      for (int look = 0; look < 12; look++) {
        boolean blocked = spinning.blocked();
        assertThat(blocked || look < 3).isTrue();
        for (long until = used.getAsLong() + 30_000_000; used.getAsLong() < until; ) {
          Thread.onSpinWait();
        }
      }
    } finally {
      stop.set(true);
      spinning.close();
    }
  }
}
