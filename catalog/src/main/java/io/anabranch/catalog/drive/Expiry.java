package io.anabranch.catalog.drive;

import com.google.common.collect.Comparators;
import io.anabranch.catalog.state.Branch;
import io.anabranch.catalog.state.Draft;
import io.anabranch.catalog.state.Merge;
import io.anabranch.catalog.state.Term;
import io.anabranch.protocol.DatabaseId;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;

/**
 * Drops the branches that have expired. A date proves nothing, since a clock may jump, so a branch
 * must also have been seen to live for its whole lifetime. Leaders count that age in short steps,
 * and log it now and then. Whatever is missed only keeps a branch longer.
 */
final class Expiry {
  /** How often {@link #check} is to be called. */
  static final Duration PERIOD = Duration.ofSeconds(1);

  /** A longer gap between two checks is a pause or a jump of the clock, and counts as this. */
  private static final Duration LONGEST_STEP = PERIOD.multipliedBy(2);

  /** A change of leader loses at most this share of a lifetime, or one period. */
  private static final int SAVES_PER_LIFETIME = 200;

  private static final String SYSTEM_USER = "(expiry)";

  private final Leader leader;
  private final Term term;
  private final Map<DatabaseId, Duration> ages = new HashMap<>();
  private long checkedNanos;

  Expiry(Leader leader) {
    this.leader = leader;
    this.term = leader.term();
    this.checkedNanos = leader.scheduler().nanos();
  }

  void check() {
    long nanos = leader.scheduler().nanos();
    Duration step = Duration.ofNanos(Math.clamp(nanos - checkedNanos, 0, LONGEST_STEP.toNanos()));
    checkedNanos = nanos;
    term.update(draft -> {
      ages.keySet().retainAll(draft.state().branches().keySet());
      for (Branch branch : draft.state().branches().values()) {
        Instant expires = branch.expires();
        if (expires != null && branch.phase() != Branch.Phase.DROPPING) {
          Duration age =
              ages.compute(branch.id(), (_, was) -> was == null ? branch.age() : was.plus(step));
          grow(draft, branch, expires, age);
        }
      }
    });
  }

  private static void grow(Draft draft, Branch branch, Instant expires, Duration age) {
    Duration lifetime = Duration.between(branch.created().time(), expires);
    Duration saveEvery = Comparators.max(PERIOD, lifetime.dividedBy(SAVES_PER_LIFETIME));
    if (age.compareTo(lifetime) >= 0
        && expires.isBefore(draft.now())
        && draft.state().latestMerge(branch.id()).filter(Merge::isUnderWay).isEmpty()) {
      draft.drop("expire-" + branch.id().value(), branch, SYSTEM_USER);
      draft.audit(SYSTEM_USER, "branch.drop", branch.name(), "expired");
    } else if (branch.age().compareTo(lifetime) < 0
        && age.minus(branch.age()).compareTo(saveEvery) >= 0) {
      draft.put(branch.withAge(age));
    }
  }
}
