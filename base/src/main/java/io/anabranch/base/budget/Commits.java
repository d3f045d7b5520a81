package io.anabranch.base.budget;

/**
 * Some of production's latest small commits.
 *
 * @param nanos how long they took in all
 * @param undisturbed whether no replica of their shards may have been building
 * @param ledHere whether the leader of one of those shards is on this machine
 */
public record Commits(
    int count, long nanos, long slowestNanos, boolean undisturbed, boolean ledHere) {
  static final Commits NONE = new Commits(0, 0, 0, true, false);

  Commits plus(Commits more) {
    return new Commits(
        count + more.count,
        nanos + more.nanos,
        Math.max(slowestNanos, more.slowestNanos),
        undisturbed && more.undisturbed,
        ledHere || more.ledHere);
  }
}
