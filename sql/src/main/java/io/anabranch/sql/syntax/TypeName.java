package io.anabranch.sql.syntax;

import java.util.List;

/**
 * A type as written. Names of several words are given as one: float8, varchar, bpchar, timestamptz.
 */
public record TypeName(String name, List<Integer> modifiers, boolean array) {
  /** Returns the name without its brackets. */
  public TypeName element() {
    return new TypeName(name, modifiers, false);
  }
}
