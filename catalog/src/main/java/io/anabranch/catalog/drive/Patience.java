package io.anabranch.catalog.drive;

import io.anabranch.api.Problem;
import io.anabranch.base.Scheduler;
import io.anabranch.base.SqlState;
import io.anabranch.catalog.state.Failure;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the search for a moment that suits every shard, which a swap and a cut need. Writes are
 * not held to make one, so under some loads it never comes.
 */
final class Patience {
  static final Duration LIMIT = Duration.ofMinutes(10);

  private final Scheduler scheduler;
  private final Duration limit;
  private @Nullable Long sinceNanos;

  Patience(Scheduler scheduler, Duration limit) {
    this.scheduler = scheduler;
    this.limit = limit;
  }

  void renew() {
    sinceNanos = null;
  }

  /**
   * Notes one more miss, and gives the failure if they have gone on for too long.
   *
   * @param what a swap or a cut, with its article
   * @param obstacle a clause that says what was in the way this time
   */
  Optional<Failure> missed(String what, String obstacle) {
    long now = scheduler.nanos();
    if (sinceNanos == null) {
      sinceNanos = now;
    }
    return now - sinceNanos < limit.toNanos()
        ? Optional.empty()
        : Optional.of(
            new Failure(
                Problem.Kind.FAILED,
                SqlState.LOCK_NOT_AVAILABLE,
                "no moment for %s came in %d minutes: at the last try, %s"
                    .formatted(what, limit.toMinutes(), obstacle),
                null,
                "Run the command again when that has passed.",
                List.of(),
                List.of()));
  }
}
