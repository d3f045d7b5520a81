package io.anabranch.base.budget;

/** What the machine can spare for background work in the node. One thread looks, and any asks. */
final class Room {
  /** The share of the machine that is left idle beside awaited work. */
  private static final double AWAITED_RESERVE = 0.15;

  /** And beside other work, which so gives way to awaited work on other nodes too. */
  private static final double OTHER_RESERVE = 0.4;

  /** With less than this share of the machine, a merge takes far longer and writes gain little. */
  private static final double LEAST_AWAITED_SHARE = 0.1;

  /** The kernel counts idle time in hundredths of a second, so one look is rough. */
  private static final double WEIGHT_OF_A_LOOK = 0.4;

  private record Averages(double idle, double yielding, double used) {}

  private final int processors;
  private volatile int nodes = 1;
  private volatile Averages lately = new Averages(1, 0, 0);

  Room(int processors) {
    this.processors = processors;
  }

  /** Returns the share of the machine that work leaves idle. */
  static double reserve(boolean awaited) {
    return awaited ? AWAITED_RESERVE : OTHER_RESERVE;
  }

  void shareAmong(int nodes) {
    this.nodes = nodes;
  }

  /** Hears what was unused while this node's background work used so many processors. */
  void look(Unused unused, double used) {
    Averages before = lately;
    lately =
        new Averages(
            blend(before.idle(), unused.idle()),
            blend(before.yielding(), unused.yielding()),
            blend(before.used(), used));
  }

  double used() {
    return lately.used();
  }

  double idleShare() {
    return lately.idle();
  }

  /** Returns the share that a thread of normal priority could still take. */
  double availableShare() {
    return lately.idle() + lately.yielding();
  }

  /** Returns the processors that work gets on a full machine. */
  double floor(boolean awaited) {
    return awaited
        ? Math.max(Shares.floor(Priority.AWAITED), processors * LEAST_AWAITED_SHARE / nodes)
        : Shares.floor(Priority.BEHIND);
  }

  /**
   * Returns the processors that work may use: what it does, and half of the room above the reserve,
   * since it may cost more than it pays.
   */
  double grant(double spareShare, boolean awaited) {
    double room = processors * (spareShare - reserve(awaited)) / nodes;
    return Math.clamp(lately.used() + room / 2, floor(awaited), processors);
  }

  private static double blend(double before, double now) {
    return before + WEIGHT_OF_A_LOOK * (now - before);
  }
}
