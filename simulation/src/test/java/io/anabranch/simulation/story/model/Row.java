package io.anabranch.simulation.story.model;

import org.jspecify.annotations.Nullable;
import org.pcollections.PMap;
import org.pcollections.TreePMap;

/**
 * Values by column id. NULL is absent.
 *
 * @param kept what a revert needs, if the row was there at its table's last swap
 */
record Row(PMap<Integer, Long> values, @Nullable Kept kept) {
  static final Row EMPTY = new Row(TreePMap.empty(), null);

  record Kept(PMap<Integer, Long> before, PMap<Integer, Long> given) {}

  @Nullable Long get(int column) {
    return values.get(column);
  }

  Row with(int column, @Nullable Long value) {
    return new Row(value == null ? values.minus(column) : values.plus(column, value), kept);
  }

  /** Quoted, it takes the type of any column. */
  static String literal(@Nullable Long value) {
    return value == null ? "NULL" : "'" + value + "'";
  }
}
