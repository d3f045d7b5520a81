package io.anabranch.base.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.base.budget.Priority;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;

class PlacesTest {
  private long now;
  private boolean room = true;
  private boolean givesWay;
  private boolean deferring;
  private final Places places =
      new Places(
          2,
          () -> now,
          () -> room,
          () -> givesWay,
          priority -> deferring && priority != Priority.AWAITED);

  @Test
  void awaitedTasksWaitForNoOtherKindAndThenGoFirst() {
    Places.Place first = queue(Priority.BEHIND);
    Places.Place second = queue(Priority.BEHIND);
    assertThat(first.tryTake() && second.tryTake()).isTrue();
    Places.Place third = queue(Priority.BEHIND);
    var priority = new AtomicReference<>(Priority.BEHIND);
    Places.Place raised = places.queue(priority::get, false);
    assertThat(raised.tryTake()).isFalse();
    priority.set(Priority.AWAITED);
    assertThat(raised.tryTake()).isTrue();
    Places.Place awaited = queue(Priority.AWAITED);
    assertThat(awaited.tryTake()).isFalse();
    try (Places.Place brief = places.queue(() -> Priority.AWAITED, true)) {
      assertThat(brief.tryTake()).isTrue();
    }
    first.close();
    second.close();
    assertThat(third.tryTake()).isFalse();
    assertThat(awaited.tryTake()).isTrue();
  }

  @Test
  void aDeferredTaskLeavesEvenAFreePlaceToAwaitedOnes() {
    deferring = true;
    Places.Place lesser = queue(Priority.BEHIND);
    now += Duration.ofSeconds(11).toNanos();
    assertThat(lesser.tryTake()).isFalse();
    try (Places.Place first = queue(Priority.AWAITED);
        Places.Place second = queue(Priority.AWAITED)) {
      assertThat(first.tryTake() && second.tryTake()).isTrue();
    }
    deferring = false;
    assertThat(lesser.tryTake()).isTrue();
  }

  @Test
  void onAFullMachineLesserTasksGoLateAndOneAtATime() {
    room = false;
    Places.Place first = queue(Priority.BEHIND);
    Places.Place second = queue(Priority.BEHIND);
    assertThat(first.tryTake()).isFalse();
    now += Duration.ofSeconds(11).toNanos();
    assertThat(first.tryTake()).isTrue();
    assertThat(second.tryTake()).isFalse();
  }

  @Test
  void eachLesserPriorityGetsATurnAmongAwaitedTasks() {
    Places.Place running = queue(Priority.AWAITED);
    Places.Place ending = queue(Priority.AWAITED);
    assertThat(running.tryTake() && ending.tryTake()).isTrue();
    for (Priority priority : List.of(Priority.BEHIND, Priority.HOUSEKEEPING)) {
      try (Places.Place lesser = queue(priority);
          Places.Place awaited = queue(Priority.AWAITED)) {
        now += Duration.ofSeconds(4).toNanos();
        ending.close();
        assertThat(awaited.tryTake()).isFalse();
        assertThat(lesser.tryTake()).isTrue();
      }
    }
  }

  @Test
  void aStarvedWarmUpHoldsUpNoBuild() {
    assertThat(queue(Priority.HOUSEKEEPING).tryTake()).isTrue();
    room = false;
    Places.Place build = queue(Priority.BEHIND);
    now += Duration.ofSeconds(4).toNanos();
    assertThat(build.tryTake()).isTrue();
  }

  @Test
  void givingWayLeavesOneAwaitedTask() {
    givesWay = true;
    assertThat(queue(Priority.BEHIND).tryTake()).isFalse();
    assertThat(queue(Priority.AWAITED).tryTake()).isTrue();
    assertThat(queue(Priority.AWAITED).tryTake()).isFalse();
  }

  private Places.Place queue(Priority priority) {
    return places.queue(() -> priority, false);
  }
}
