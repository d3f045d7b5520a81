package io.anabranch.branching.feed;

import java.time.Duration;

/**
 * What the feed of one shard spends at most on the trees that one branch adds, in the units of
 * {@link io.anabranch.store.TreeCost}.
 *
 * @param timesTheMirror so many times what a table's changes cost the mirror itself are free
 * @param perSecond what it may take beyond that, but not save up for longer than a rest of the feed
 * @param reserve what it may take at once beyond both
 * @param longestWait the most for which a branch that was shed must stay within all this, before it
 *     is fed again
 */
public record FeedBudget(int timesTheMirror, long perSecond, long reserve, Duration longestWait) {
  public static final FeedBudget DEFAULT =
      new FeedBudget(4, 40_000_000, 100_000_000, Duration.ofMinutes(5));
}
