package io.anabranch.catalog.drive;

import io.anabranch.catalog.state.CatalogState;
import io.anabranch.catalog.state.Switch;
import io.anabranch.catalog.state.Term;
import io.anabranch.catalog.state.Turnstile;
import io.anabranch.protocol.DatabaseId;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Keeps cuts out of production's swaps. An attempt is logged as open before any shard arms, and
 * closed after the last has finished, so the rule holds across a change of leader too.
 */
final class CutGuard {
  private static final Duration RECHECK = Duration.ofSeconds(1);
  private final Term term;
  private final Turnstile turnstile;

  CutGuard(Leader leader) {
    this.term = leader.term();
    this.turnstile = new Turnstile(leader.scheduler());
  }

  /** Logs the start of a production attempt while no cut is being made. */
  <T> T openAttempt(Supplier<T> open) {
    return turnstile.hold(open);
  }

  /** Makes a cut, unless an attempt stays open, as it does while a shard is down. */
  boolean tryCut(BooleanSupplier cut) {
    term.awaitUntil(CutGuard::isQuiet, RECHECK);
    return turnstile.hold(() -> isQuiet(term.state()) && cut.getAsBoolean());
  }

  private static boolean isQuiet(CatalogState state) {
    Switch current = state.switches().get(DatabaseId.PRODUCTION);
    return current == null || current.openAttempt() == 0;
  }
}
