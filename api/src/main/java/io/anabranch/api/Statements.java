package io.anabranch.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a change of the schema would do to the statements that production has run. */
public record Statements(List<Finding> findings, @Nullable Coverage coverage) {
  /** For a change that has ended, or has no diff to look at. */
  public static final Statements NONE = new Statements(List.of(), null);

  /** From worst to least. */
  public enum Kind {
    BREAKS,
    STALE,
    CHANGES,
    SLOWER
  }

  /**
   * One harm to one statement. It holds no value of a user's.
   *
   * @param live whether it breaks or goes stale, by more than a value that makes a misfit, and has
   *     run since the request and in the last minute. Such a statement holds the swap, unless
   *     breaking is allowed
   */
  public record Finding(
      Kind finding,
      String sql,
      List<String> users,
      long calls,
      String lastSeen,
      String reason,
      boolean live) {}

  /**
   * What the findings rest on.
   *
   * @param since from when the gateway that began last has counted; null if none answered
   * @param gateways those that answered
   * @param silent those that did not, and whose statements are not known
   * @param unchecked statements that may be concerned, and could not be planned without their
   *     values or in time
   * @param forgotten statements that gateways have dropped for lack of room
   * @param omitted findings that the list leaves out, after the worst
   * @param summary all that in a sentence
   */
  public record Coverage(
      @Nullable String since,
      String until,
      List<String> gateways,
      List<String> silent,
      long unchecked,
      long forgotten,
      long omitted,
      String summary) {}
}
