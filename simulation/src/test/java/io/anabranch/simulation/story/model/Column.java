package io.anabranch.simulation.story.model;

import org.jspecify.annotations.Nullable;

/**
 * A column. Like a table or a rule, it is known by an id that no other object of the story has.
 *
 * @param fallback its default
 * @param rewrites how often a {@code USING} has changed what its values mean
 */
public record Column(
    int id, String name, Type type, boolean notNull, @Nullable Long fallback, int rewrites) {
  public Column(int id, Type type, boolean notNull, @Nullable Long fallback) {
    this(id, "c" + id, type, notNull, fallback, 0);
  }

  Column named(String newName) {
    return new Column(id, newName, type, notNull, fallback, rewrites);
  }

  Column typed(Type newType) {
    return new Column(id, name, newType, notNull, fallback, rewrites);
  }

  Column required(boolean required) {
    return new Column(id, name, type, required, fallback, rewrites);
  }

  Column rewritten() {
    return new Column(id, name, type, notNull, fallback, rewrites + 1);
  }

  String sql() {
    return name
        + " "
        + type
        + (notNull ? " NOT NULL" : "")
        + (fallback == null ? "" : " DEFAULT " + Row.literal(fallback));
  }
}
