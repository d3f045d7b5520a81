package io.anabranch.base.budget;

/**
 * Keeps work in the node, which competes with writes on equal terms, from lengthening their tail
 * although the machine has room. It takes one step in each {@link Budget#STEP}.
 */
final class Ceiling {
  private static final double FALL = 0.8;

  /**
   * For each step since the last late commit. So it settles where about one step in four has one.
   */
  private static final double RISE = 0.04;

  /** Work in bursts uses up to so many times its average. */
  private static final double SWING = 1.2;

  private final Usual slowest = new Usual(60);
  private final int most;
  private double processors;
  private long calmSteps;

  Ceiling(int most) {
    this.most = most;
    processors = most;
  }

  /**
   * Returns the most processors that work may use.
   *
   * @param used what it has used lately, or zero if there has been none
   * @param floor below this nothing is gained, so what is late there counts as usual
   */
  double step(Commits seen, double used, double floor) {
    if (seen.count() > 0) {
      boolean late = seen.slowestNanos() > slowest.limitNanos(1);
      if (used == 0 ? seen.undisturbed() : processors <= floor) {
        slowest.learn(seen.slowestNanos());
      }
      calmSteps = late ? 0 : calmSteps + 1;
      processors =
          late && used > 0
              ? FALL * Math.min(processors, SWING * used)
              : (1 + RISE * calmSteps) * processors;
    }
    processors = used == 0 ? most : Math.clamp(processors, floor, most);
    return processors;
  }
}
