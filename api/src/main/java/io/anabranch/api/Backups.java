package io.anabranch.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The API's messages about backups. Times are RFC 3339. */
public final class Backups {
  private Backups() {}

  /** Starts a backup, or changes for how long a running one keeps its moments. */
  public record Start(@Nullable String location, @Nullable Long keepSeconds) {}

  /**
   * Whether there is a backup. One that is starting cannot yet restore any time since its start.
   */
  public enum State {
    NONE,
    STARTING,
    RUNNING,
    STOPPING,
    STOPPED,

    /** It has stopped without the latest writes, which could not be saved. */
    CUT_SHORT
  }

  /** The times that can be restored, and what is wrong, if anything. */
  public record Status(
      State state,
      @Nullable String location,
      @Nullable String earliest,
      @Nullable String latest,
      @Nullable String problem) {}

  /**
   * A reading of every file of the backup.
   *
   * @param files how many were sound
   * @param problems the first hundred files that are missing or damaged
   */
  public record Check(long id, boolean finished, long files, List<String> problems) {}

  /**
   * Asks for a restore, to the latest time if none is given.
   *
   * @param abandoned whether that may be of a history which the backup did not go on with
   */
  public record Restore(
      @Nullable String location, @Nullable String at, @Nullable Boolean abandoned) {}

  /**
   * How a restore stands.
   *
   * @param at the moment that it restores, once that is chosen
   * @param activity what it is doing now, in words
   * @param problem why it failed, once it is finished
   */
  public record Restoring(
      long id,
      String location,
      @Nullable String at,
      boolean finished,
      @Nullable String activity,
      @Nullable Problem problem) {}
}
