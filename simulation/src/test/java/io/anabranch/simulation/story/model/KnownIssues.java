package io.anabranch.simulation.story.model;

/**
 * What the product does against the manual, and the README lists as a known issue. Each is allowed
 * here and nowhere else, and its fix deletes it. {@code -Dstrict=true} allows none.
 */
final class KnownIssues {
  private static final boolean STRICT = Boolean.getBoolean("strict");

  private KnownIssues() {}

  /** The revert of a change of type counts as a rewrite, and so fails open transactions. */
  static State afterRevertOf(Merge merge, State state) {
    return STRICT || merge.edits().stream().noneMatch(Edit.Retype.class::isInstance)
        ? state
        : state.eachTransaction(
            Connection.PRODUCTION, open -> open.atLeast(Transaction.Fate.SHAKEN));
  }
}
