package io.anabranch.api;

/**
 * How far the import from PostgreSQL has come.
 *
 * @param lagMs how long ago the source had the rows that production has. It is 0 once they are
 *     level, and grows while no command follows the source
 */
public record ImportStatus(State state, long rowsCopied, long lagMs) {
  /** Where the import is. */
  public enum State {
    NONE,
    /** Tables may lack rows, or show different moments of the source. */
    COPYING,
    /** Production shows the source as it was after one of its commits. */
    FOLLOWING,
    FINISHED
  }

  /** The commands that change an import. */
  public enum Step {
    RUN,
    FINISH,
    CANCEL
  }

  /**
   * Asks whether a command may begin, and enters it in the audit log.
   *
   * @param source its host and database
   */
  public record Announcement(Step step, String source) {}
}
