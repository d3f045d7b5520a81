package io.anabranch.simulation.story.model;

import java.util.Optional;

/** What a {@code USING} does to a value. */
public enum Formula {
  PLUS_ONE("+ 1"),
  DOUBLE("* 2"),
  HALVE("/ 2");

  private final String sql;

  Formula(String sql) {
    this.sql = sql;
  }

  long apply(long value) {
    return switch (this) {
      case PLUS_ONE -> value + 1;
      case DOUBLE -> value * 2;
      case HALVE -> value / 2;
    };
  }

  /** Works a value out backwards, as reverting.md has it. */
  Optional<Long> undo(long value) {
    return switch (this) {
      case PLUS_ONE -> Optional.of(value - 1);
      case DOUBLE -> value % 2 == 0 ? Optional.of(value / 2) : Optional.empty();
      case HALVE -> Optional.empty();
    };
  }

  @Override
  public String toString() {
    return sql;
  }
}
