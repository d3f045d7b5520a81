package io.anabranch.catalog.drive;

import io.anabranch.base.Failpoints;
import io.anabranch.catalog.state.Draft;
import io.anabranch.catalog.state.Turnstile;
import io.anabranch.net.Done;
import io.anabranch.net.Request;
import io.anabranch.protocol.CutRequests;
import io.micrometer.core.instrument.Metrics;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.function.LongFunction;

/** Makes cuts of production, one at a time, so that shards see cut ids in rising order. */
final class CutMaker {
  /**
   * A hold lasts 100 ms, so a slower answer belongs to a void cut. The rest is for a cold start.
   */
  private static final Duration PATIENCE = Duration.ofSeconds(1);

  private final Leader leader;
  private final CutGuard guard;
  private final Turnstile turnstile;

  CutMaker(Leader leader, CutGuard guard) {
    this.leader = leader;
    this.guard = guard;
    this.turnstile = new Turnstile(leader.scheduler());
  }

  /**
   * Tries one cut, and returns its id if it was true.
   *
   * @param announcement tells the branch shards what to do at the marker, given a number that is
   *     both the step and the cut id
   * @param atCut runs before the markers, while production's schema cannot change
   */
  OptionalLong tryCut(LongFunction<Request<Done>> announcement, Runnable atCut) {
    return turnstile.hold(() -> {
      long cutId = leader.term().decide(Draft::nextNumber);
      leader.branches().askAll(announcement.apply(cutId));
      Failpoints.reach("catalog.cut.announced");
      boolean valid =
          guard.tryCut(() -> {
            atCut.run();
            return holdAndMark(cutId);
          });
      Metrics.counter("anabranch.catalog.cuts", "outcome", valid ? "true" : "void").increment();
      return valid ? OptionalLong.of(cutId) : OptionalLong.empty();
    });
  }

  /** Marks even after a failed hold, since that is what ends the other shards' holds. */
  private boolean holdAndMark(long cutId) {
    Shards production = leader.production();
    long held =
        production.askWhoever(new CutRequests.Hold(cutId), PATIENCE).stream()
            .filter(CutRequests.Held::standing)
            .count();
    Failpoints.reach("catalog.cut.held");
    long marked =
        production.askWhoever(new CutRequests.Mark(cutId), PATIENCE).stream()
            .filter(CutRequests.Marked::valid)
            .count();
    Failpoints.reach("catalog.cut.marked");
    return held == production.count() && marked == production.count();
  }
}
