package io.anabranch.simulation.story.model;

/**
 * An index on a column, a check of it, or on it and the shard key a unique index or a foreign key
 * to its own table.
 */
public record Rule(int id, Kind kind, int column) {
  /** The one value that a check refuses. */
  static final Long FORBIDDEN = 3L;

  public enum Kind {
    INDEX,
    UNIQUE,
    CHECK,
    REFERENCE
  }

  String name() {
    return "r" + id;
  }
}
