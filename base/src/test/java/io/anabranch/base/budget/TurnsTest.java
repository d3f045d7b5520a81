package io.anabranch.base.budget;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class TurnsTest {
  private static final int PROCESSORS = 8;
  private static final Duration STEP = Duration.ofMillis(10);
  private static final Duration LONG = Duration.ofMinutes(1);

  private final VirtualTime time = new VirtualTime();
  private final List<Long> startedMillis = new ArrayList<>();
  private boolean writes = true;
  private double idle = 1;
  private final Turns turns =
      new Turns(
          time,
          PROCESSORS,
          new Turns.Machine() {
            @Override
            public boolean hasWrites() {
              return writes;
            }

            @Override
            public double idleShare() {
              return idle;
            }

            @Override
            public void worked(Priority priority, long nanos) {}
          });

  @Test
  void besideWritesStepsRunOneAfterAnother() {
    turns.shareAmong(48);
    ask(4, LONG, STEP);
    time.run(LONG);
    assertThat(startedMillis).containsExactly(0L, 10L, 20L, 30L);
  }

  @Test
  void withoutWritesNoStepWaits() {
    writes = false;
    ask(3, LONG, STEP);
    assertThat(startedMillis).containsExactly(0L, 0L, 0L);
  }

  @Test
  void theLineEndsWithTheWrites() {
    ask(4, LONG, STEP);
    writes = false;
    time.run(LONG);
    assertThat(startedMillis).containsExactly(0L, 10L, 10L, 10L);
  }

  @Test
  void aFullMachineRestsLongerTheMoreShardsItHas() {
    idle = 0.1;
    turns.shareAmong(48);
    ask(2, LONG, STEP);
    time.run(Duration.ofSeconds(1));
    turns.shareAmong(4);
    ask(2, LONG, STEP);
    time.run(LONG);
    assertThat(startedMillis).containsExactly(0L, 70L, 1000L, 1015L);
  }

  @Test
  void restsAreCutToTheCallersPatience() {
    idle = 0;
    turns.shareAmong(48);
    ask(48, Duration.ofSeconds(1), STEP);
    time.run(LONG);
    assertThat(startedMillis).hasSize(48).doesNotHaveDuplicates();
    assertThat(startedMillis.getLast()).isBetween(900L, 1000L);
  }

  @Test
  void stepsThatNeverEndHoldNoOtherPastItsPatience() {
    ask(5, Duration.ofMillis(400), Duration.ofDays(1));
    time.run(LONG);
    assertThat(startedMillis).containsExactly(0L, 200L, 400L, 400L, 400L);
  }

  @Test
  void aStepThatFailsGivesUpItsTurn() {
    CompletableFuture<Void> failed =
        turns.take(
            () -> Priority.AWAITED,
            LONG,
            () -> {
              throw new IllegalStateException();
            });
    ask(1, LONG, STEP);
    time.run(STEP);
    assertThat(failed).isCompletedExceptionally();
    assertThat(startedMillis).containsExactly(0L);
  }

  @Test
  void aStepThatBecomesAwaitedLeavesTheSlowLine() {
    var priority = new AtomicReference<>(Priority.BEHIND);
    ask(() -> Priority.BEHIND, LONG, Duration.ofDays(1));
    ask(priority::get, LONG, STEP);
    ask(() -> Priority.AWAITED, LONG, STEP);
    priority.set(Priority.AWAITED);
    time.run(LONG);
    assertThat(startedMillis).containsExactly(0L, 0L, 10L);
  }

  @Test
  void theLineIsBounded() {
    ask(1 + Turns.MOST_WAITING + 1, LONG, STEP);
    assertThat(startedMillis).hasSize(2);
  }

  private void ask(int steps, Duration patience, Duration length) {
    for (int i = 0; i < steps; i++) {
      ask(() -> Priority.AWAITED, patience, length);
    }
  }

  private void ask(Supplier<Priority> priority, Duration patience, Duration length) {
    turns.take(
        priority,
        patience,
        () -> {
          startedMillis.add(Duration.ofNanos(time.nanos()).toMillis());
          return time.after(length);
        });
  }
}
