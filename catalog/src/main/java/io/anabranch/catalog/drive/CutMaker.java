package io.anabranch.catalog.drive;

import io.anabranch.base.Failpoints;
import io.anabranch.catalog.drive.Shards.Answer;
import io.anabranch.catalog.state.Draft;
import io.anabranch.catalog.state.Turnstile;
import io.anabranch.net.Done;
import io.anabranch.net.Request;
import io.anabranch.protocol.CutRequests;
import io.anabranch.protocol.CutRequests.Held;
import io.anabranch.protocol.CutRequests.Marked;
import io.anabranch.protocol.DatabaseId;
import io.micrometer.core.instrument.Metrics;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.LongFunction;

/** Makes cuts of production, one at a time, so that shards see cut ids in rising order. */
final class CutMaker {
  /** A hold ends once a commit has waited 100 ms, so on a busy cluster this is for a void cut. */
  private static final Duration PATIENCE = Duration.ofSeconds(1);

  /** A shard whose log takes longer for one round cannot settle while a hold lasts. */
  private static final Duration CALM_ROUND = Duration.ofMillis(90);

  /** A hold that no commit meets needs no calm, so a cut is then tried in any case. */
  private static final Duration LONGEST_WAIT_FOR_CALM = Duration.ofSeconds(3);

  /** No cut has this id, so a shard logs nothing, and answers once its proposals are applied. */
  private static final CutRequests.Mark PROBE = new CutRequests.Mark(0);

  private static final Comparator<Answer<?>> BY_TIME = Comparator.comparingLong(Answer::atNanos);

  private final Leader leader;
  private final CutGuard guard;
  private final Turnstile turnstile;
  private volatile boolean lastWasVoid;

  CutMaker(Leader leader, CutGuard guard) {
    this.leader = leader;
    this.guard = guard;
    this.turnstile = new Turnstile(leader.scheduler());
  }

  /** How a try ended. */
  sealed interface Result {}

  /** A true cut. */
  record Made(long cutId) implements Result {}

  /** A void cut, with a clause that says why. */
  record Missed(String obstacle) implements Result {}

  /**
   * Tries one cut.
   *
   * @param announcement tells the branch shards what to do at the marker, given a number that is
   *     both the step and the cut id
   * @param atCut runs before the markers, while production's schema cannot change
   */
  Result tryCut(LongFunction<Request<Done>> announcement, Runnable atCut) {
    return turnstile.hold(() -> {
      long cutId = leader.term().decide(Draft::nextOrder);
      leader.branches().askAll(announcement.apply(cutId));
      Failpoints.reach("catalog.cut.announced");
      if (lastWasVoid) {
        awaitCalm();
      }
      Result result =
          guard
              .tryCut(() -> {
                atCut.run();
                return holdAndMark(cutId);
              })
              .orElse(new Missed("a swap of production's had not ended"));
      lastWasVoid = result instanceof Missed;
      Metrics.counter("anabranch.catalog.cuts", "outcome", result instanceof Made ? "true" : "void")
          .increment();
      return result;
    });
  }

  /**
   * A probe holds no commit, so probes can follow each other until every shard is quick. Like a
   * cut, each stays out of swaps.
   */
  private void awaitCalm() {
    long firstNanos = leader.scheduler().nanos();
    boolean busy;
    do {
      busy = guard.tryCut(this::isBusy).orElse(false);
    } while (busy && leader.scheduler().nanos() - firstNanos < LONGEST_WAIT_FOR_CALM.toNanos());
  }

  private boolean isBusy() {
    long startNanos = leader.scheduler().nanos();
    leader.production().poll(PROBE, PATIENCE);
    return leader.scheduler().nanos() - startNanos > CALM_ROUND.toNanos();
  }

  /** Marks even after a failed hold, since that is what ends the other shards' holds. */
  private Result holdAndMark(long cutId) {
    Shards production = leader.production();
    List<Answer<Held>> holds = production.poll(new CutRequests.Hold(cutId), PATIENCE);
    Failpoints.reach("catalog.cut.held");
    List<Answer<Marked>> marks = production.poll(new CutRequests.Mark(cutId), PATIENCE);
    Failpoints.reach("catalog.cut.marked");
    Optional<Answer<Held>> refusal =
        holds.stream().filter(hold -> hold.lacks(Held::standing)).max(BY_TIME);
    if (refusal.isEmpty() && marks.stream().noneMatch(mark -> mark.lacks(Marked::valid))) {
      return new Made(cutId);
    }
    if (holds.stream().anyMatch(hold -> hold.value().equals(Optional.of(new Held(false))))) {
      production.makeWay(DatabaseId.PRODUCTION);
    }
    // The holds that ran out are those of the quick shards, which waited for the last one.
    Answer<Held> last = refusal.orElseGet(() -> Collections.max(holds, BY_TIME));
    String trouble =
        last.value()
            .map(held -> held.standing() ? "was too slow" : "was busy with a large or slow commit")
            .orElse("did not answer");
    return new Missed("production's shard " + last.shard() + " " + trouble);
  }
}
