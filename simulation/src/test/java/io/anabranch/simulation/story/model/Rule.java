package io.anabranch.simulation.story.model;

/** An index on a column, a unique index on it and the shard key, or a check of it. */
public record Rule(int id, Kind kind, int column) {
  /** The one value that a check refuses. */
  static final Long FORBIDDEN = 3L;

  public enum Kind {
    INDEX,
    UNIQUE,
    CHECK
  }

  String name() {
    return "r" + id;
  }
}
