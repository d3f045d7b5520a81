package io.anabranch.checker.faults;

import java.util.Locale;

/** The three groups of nodes, by the names that {@code status} gives them. */
enum Side {
  PRODUCTION,
  BRANCH,
  CONTROL;

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
