package io.anabranch.catalog.drive;

import io.anabranch.api.Operation;
import io.anabranch.catalog.state.SwitchReport;
import io.anabranch.catalog.state.Task;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** How far the running tasks are. It is kept in memory: a new leader asks the shards again. */
public final class ProgressBoard {
  /** What a task is doing, and for a switch, what its shards last said. */
  public record Activity(
      String text,
      long done,
      long total,
      Operation.Unit unit,
      boolean verifying,
      SwitchReport report) {
    static final Activity WAITING = new Activity("waiting for its turn");

    Activity(String text) {
      this(text, 0, 0, Operation.Unit.ROWS, false, SwitchReport.NONE);
    }
  }

  private final Map<String, Activity> activities = new ConcurrentHashMap<>();
  private final Map<String, String> troubles = new ConcurrentHashMap<>();
  private final Map<String, Forecast.Estimate> estimates = new ConcurrentHashMap<>();

  /** Returns which shard a switch's build waits for, or null if it waits for none. */
  public Forecast.@Nullable Estimate estimateOf(String taskId) {
    return estimates.get(taskId);
  }

  /** Returns why a task is held up, or null if it is not. */
  public @Nullable String troubleOf(String taskId) {
    return troubles.get(taskId);
  }

  public Activity of(String taskId) {
    return activities.getOrDefault(taskId, Activity.WAITING);
  }

  void show(Task task, Activity activity) {
    activities.put(task.id(), activity);
    troubles.remove(task.id());
  }

  void forecast(Task task, Optional<Forecast.Estimate> estimate) {
    estimate.ifPresentOrElse(
        known -> estimates.put(task.id(), known), () -> estimates.remove(task.id()));
  }

  /** Says why a task is held up, and keeps its figures. */
  void explain(Task task, String text) {
    Activity last = of(task.id());
    show(
        task,
        new Activity(
            text, last.done(), last.total(), last.unit(), last.verifying(), last.report()));
    troubles.put(task.id(), text);
    estimates.remove(task.id());
  }

  void clear(Task task) {
    activities.remove(task.id());
    estimates.remove(task.id());
    troubles.remove(task.id());
  }
}
