package io.anabranch.model.regex;

import io.anabranch.model.regex.Syntax.Preference;
import java.util.List;

/**
 * A stretch of an {@link Automaton}, and how the text that it matches is shared out inside it. No
 * edge inside it leads to its entry or leaves its exit, so it can be run by itself.
 *
 * @param mixed whether it holds parts of opposite preferences
 */
record Part(int entry, int exit, Preference preference, boolean mixed, Inside inside) {
  /** What a part is made of, as far as its groups need to know. */
  sealed interface Inside {}

  /** It has no groups. */
  record Plain() implements Inside {}

  /** It is a group. */
  record Captured(int group, Part part) implements Inside {}

  /** Each of these in turn takes what it prefers, as long as the rest can still match. */
  record InTurn(List<Part> parts) implements Inside {}

  /** The first of these that matches all the text takes it. */
  record FirstOf(List<Part> parts) implements Inside {}

  /**
   * Optional copies of one part, of which the last to be used sets the groups. A repeat without a
   * bound has one copy, which is used again and again.
   *
   * @param rests for each copy, the part that must match the text which it leaves
   */
  record Repeated(List<Part> copies, List<Part> rests) implements Inside {}

  boolean hasGroups() {
    return !(inside instanceof Plain);
  }
}
