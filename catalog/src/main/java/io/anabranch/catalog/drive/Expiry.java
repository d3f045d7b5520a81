package io.anabranch.catalog.drive;

import io.anabranch.catalog.state.Branch;
import io.anabranch.catalog.state.CatalogTerm;
import io.anabranch.catalog.state.Draft;
import io.anabranch.catalog.state.Merge;
import io.anabranch.protocol.DatabaseId;
import java.time.Duration;
import java.time.Instant;

/** Drops the branches that have expired, both by the date and by their counted age. */
final class Expiry {
  static final String SYSTEM_USER = "(expiry)";

  /**
   * Whoever follows a merge finds it through its branch, which also holds the migrations to record.
   */
  private static final Duration AFTER_A_MERGE = Duration.ofHours(1);

  private final CatalogTerm term;
  private final AgeCounter<DatabaseId> ages;

  Expiry(Leader leader) {
    this.term = leader.term();
    this.ages = new AgeCounter<>(leader.scheduler());
  }

  void check() {
    term.update(draft -> {
      ages.tick(draft.state().branches().keySet());
      for (Branch branch : draft.state().branches().values()) {
        Instant expires = branch.expires();
        if (expires != null && branch.phase() != Branch.Phase.DROPPING) {
          grow(draft, branch, expires, ages.ageOf(branch.id(), branch.age()));
        }
      }
    });
  }

  private static void grow(Draft draft, Branch branch, Instant expires, Duration age) {
    Duration lifetime = Duration.between(branch.created().time(), expires);
    if (age.compareTo(lifetime) >= 0
        && expires.isBefore(draft.now())
        && draft
            .state()
            .latestMerge(branch.id())
            .filter(merge -> needsBranch(merge, draft.now()))
            .isEmpty()) {
      draft.drop("expire-" + branch.id().value(), branch, SYSTEM_USER);
      draft.audit(SYSTEM_USER, "branch.drop", branch.name(), "expired");
    } else if (AgeCounter.isWorthLogging(age, branch.age(), lifetime)) {
      draft.put(branch.withAge(age));
    }
  }

  private static boolean needsBranch(Merge merge, Instant now) {
    Instant ended = merge.standing().ended();
    return merge.signatures().applied() != null
        && (ended == null || now.isBefore(ended.plus(AFTER_A_MERGE)));
  }
}
