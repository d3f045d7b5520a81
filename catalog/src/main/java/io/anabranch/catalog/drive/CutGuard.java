package io.anabranch.catalog.drive;

import io.anabranch.catalog.state.CatalogState;
import io.anabranch.catalog.state.CatalogTerm;
import io.anabranch.catalog.state.Turnstile;
import io.anabranch.protocol.DatabaseId;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Keeps production's swaps apart, and cuts out of them. An attempt is logged as open before any
 * shard arms, and closed after the last has finished, so the rule holds across a change of leader
 * too.
 */
final class CutGuard {
  private static final Duration RECHECK = Duration.ofSeconds(1);
  private final CatalogTerm term;
  private final Turnstile turnstile;
  private final Turnstile swaps;

  CutGuard(Leader leader) {
    this.term = leader.term();
    this.turnstile = new Turnstile(leader.scheduler());
    this.swaps = new Turnstile(leader.scheduler());
  }

  /**
   * Makes one of production's attempts in its turn. It gives nothing while an attempt stays open
   * that lost its driver or a shard, since only that one's own task can end it.
   */
  <T> Optional<T> inTurn(Supplier<Optional<T>> attempt) {
    return swaps.hold(() ->
        isQuiet(term.awaitUntil(CutGuard::isQuiet, RECHECK)) ? attempt.get() : Optional.empty());
  }

  /** Logs the start of a production attempt while no cut is being made. */
  <T> T openAttempt(Supplier<T> open) {
    return turnstile.hold(open);
  }

  /** Makes a cut, unless an attempt stays open, as it does while a shard is down. */
  <T> Optional<T> tryCut(Supplier<T> cut) {
    term.awaitUntil(CutGuard::isQuiet, RECHECK);
    return turnstile.hold(() -> isQuiet(term.state()) ? Optional.of(cut.get()) : Optional.empty());
  }

  private static boolean isQuiet(CatalogState state) {
    return state.attempting(DatabaseId.PRODUCTION).isEmpty();
  }
}
