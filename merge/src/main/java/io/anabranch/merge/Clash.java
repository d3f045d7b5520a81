package io.anabranch.merge;

import io.anabranch.base.SqlException;
import java.util.Objects;

/**
 * Why the object being merged cannot be, and what its author can do. It becomes a conflict in the
 * report.
 */
final class Clash extends RuntimeException {
  static final String START_AGAIN =
      "Create a new branch from production as it is now, and repeat the edits that still make sense.";

  private final String advice;

  Clash(String reason, String advice) {
    super(reason, null, false, false);
    this.advice = advice;
  }

  String reason() {
    return Objects.requireNonNull(getMessage());
  }

  String advice() {
    return advice;
  }

  /**
   * Returns the value of an attribute that at most one side changed, or that both changed alike.
   */
  static <T> T pick(String attribute, T base, T production, T branch) {
    if (production.equals(base) || production.equals(branch)) {
      return branch;
    }
    if (branch.equals(base)) {
      return production;
    }
    throw bothChanged(attribute);
  }

  static Clash bothChanged(String attribute) {
    return new Clash(
        "Production and the branch each gave it a different " + attribute + ".",
        "On the branch, give it production's "
            + attribute
            + ", and rebase. It can be changed again after that.");
  }

  /** One side dropped what the other changed. */
  static Clash droppedAndChanged(boolean droppedByProduction) {
    return droppedByProduction
        ? new Clash(
            "Production dropped it, and the branch changed it.", "Drop it on the branch too.")
        : new Clash(
            "The branch dropped it, but production has changed it since.",
            "Find out whether it is still in use. " + START_AGAIN);
  }

  static Clash invalid(SqlException error) {
    return new Clash(
        "With the edits of both sides it is not valid: " + error.getMessage() + ".", START_AGAIN);
  }

  static Clash addedTwice() {
    return new Clash(
        "Production and the branch each added it, with different definitions.",
        "On the branch, rename it, drop it, or define it as production does.");
  }

  static Clash redrawn() {
    return new Clash(
        "Its random values derive from a key that production has rewritten with no exact way back, so production would get others than the branch shows.",
        "Rebase the branch. It then shows the values that production will get.");
  }

  static Clash restored() {
    return new Clash(
        "The branch added it anew, and a revert has brought production's old one back with its values.",
        "On the branch, rename it or drop it.");
  }
}
