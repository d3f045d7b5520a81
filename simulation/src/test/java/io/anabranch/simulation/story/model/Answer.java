package io.anabranch.simulation.story.model;

import java.util.List;
import java.util.Map;

/** What a client gets back. */
public sealed interface Answer {
  String OUT_OF_RANGE = "22003";
  String DUPLICATE = "23505";
  String OVERTAKEN = "40001";

  /** Connections have a short {@code lock_timeout}, so a wait for a lock shows as this. */
  String LOCKED = "55P03";

  default boolean admits(Answer actual) {
    return equals(actual);
  }

  enum Plain implements Answer {
    DONE,
    /** A command exits 3. */
    REFUSED,
    /** The gateway died, or could not learn the outcome. */
    UNKNOWN
  }

  /** What the model says where the manual leaves the details open. */
  enum Any implements Answer {
    ANSWER,
    /** An error of its values, its names or a lock. */
    REFUSAL;

    @Override
    public boolean admits(Answer actual) {
      return this == ANSWER
          ? !(actual instanceof Failed) && actual != Plain.UNKNOWN
          : actual instanceof Failed failed
              && failed.state().matches("22003|23...|42703|42P01|0A000|55P03|72000");
    }
  }

  record Failed(String state) implements Answer {
    @Override
    public String toString() {
      return "error " + state;
    }
  }

  record Count(int rows) implements Answer {
    @Override
    public String toString() {
      return rows + " rows";
    }
  }

  record Rows(List<Map<String, String>> rows) implements Answer {
    @Override
    public String toString() {
      return rows.toString();
    }
  }

  /** The state of a branch or a merge. */
  record Status(String name) implements Answer {
    @Override
    public String toString() {
      return name;
    }
  }
}
