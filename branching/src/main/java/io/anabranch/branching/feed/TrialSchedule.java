package io.anabranch.branching.feed;

/**
 * Says when a copy tries another lender. A rival may have been away or busy at the last trial, so a
 * copy that has long to go tries again at growing intervals, even if its own speed is steady.
 */
final class TrialSchedule {
  /** A trial costs production a flush, which a copy that is nearly done cannot repay. */
  private static final double LEAST_SECONDS_LEFT = 6;

  private static final double LEAST_SECONDS_LEFT_UNPROMPTED = 60;
  private static final int FIRST_WINDOWS_BETWEEN = 10;
  private static final int MOST_WINDOWS_BETWEEN = 600;
  private static final int MOST_IDLE_WINDOWS = 30;

  private int windowsBetween = FIRST_WINDOWS_BETWEEN;
  private int windows;
  private int idleWindows;

  /**
   * Takes one window's speed in bytes a second, and returns whether a trial is to follow it.
   *
   * @param prompted whether something about the lender has changed for the worse
   */
  boolean isDue(double speed, long bytesLeft, boolean prompted) {
    idleWindows = speed > 0 ? 0 : idleWindows + 1;
    boolean isOverdue =
        ++windows > windowsBetween && bytesLeft > LEAST_SECONDS_LEFT_UNPROMPTED * speed;
    if (!(prompted || isOverdue || idleWindows > MOST_IDLE_WINDOWS)
        || bytesLeft <= LEAST_SECONDS_LEFT * speed) {
      return false;
    }
    if (isOverdue) {
      windowsBetween = Math.min(2 * windowsBetween, MOST_WINDOWS_BETWEEN);
    }
    windows = 0;
    idleWindows = 0;
    return true;
  }
}
