package io.anabranch.store.build;

import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.base.budget.Priority;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class TaskQueueTest {
  private final TaskQueue queue = new TaskQueue();
  private final List<Priority> ran = new ArrayList<>();

  @Test
  void awaitedTasksGoFirstAndNoneStarve() {
    for (Priority priority : List.of(Priority.values()).reversed()) {
      for (int i = 0; i < 100; i++) {
        queue.add(priority, () -> ran.add(priority));
      }
    }
    run(64);
    assertThat(counts()).containsExactly(56, 4, 4);
    run(236);
    assertThat(counts()).containsExactly(100, 100, 100);
  }

  private void run(int tasks) {
    for (int i = 0; i < tasks; i++) {
      queue.take().run();
    }
  }

  private List<Integer> counts() {
    return List.of(Priority.values()).stream().map(p -> Collections.frequency(ran, p)).toList();
  }
}
