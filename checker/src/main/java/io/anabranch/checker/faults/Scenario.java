package io.anabranch.checker.faults;

import java.io.IOException;
import java.util.List;

/**
 * One fault that a run can draw. It ends with the harm undone, apart from dead nodes, which the run
 * starts again.
 */
public record Scenario(String name, Script script) {
  /** Returns the scenarios whose whole name matches the regular expression. */
  static List<Scenario> matching(List<Scenario> scenarios, String pattern) {
    return scenarios.stream().filter(scenario -> scenario.name().matches(pattern)).toList();
  }

  /** What the fault does. */
  public interface Script {
    void play(Stage stage) throws IOException;
  }
}
