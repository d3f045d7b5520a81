package io.anabranch.checker.faults;

import java.io.IOException;

/**
 * One fault that a run can draw. It ends with the harm undone, apart from dead nodes, which the run
 * starts again.
 */
public record Scenario(String name, Script script) {
  /** What the fault does. */
  public interface Script {
    void play(Stage stage) throws IOException;
  }
}
