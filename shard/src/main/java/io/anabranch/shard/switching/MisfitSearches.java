package io.anabranch.shard.switching;

import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.Misfit;
import io.anabranch.shard.state.SwitchRecord;
import io.anabranch.shard.term.ShardTerm;
import io.anabranch.store.TreeId;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds the rows that stop a switch. On a branch that may take longer than the catalog waits for an
 * answer, or than other shards stay armed.
 *
 * <p>A quick search is made anew for each report and each attempt. A slow one runs once, and its
 * result stands for all reports. An attempt relies on it only if every commit since its snapshot
 * was found to fit, and otherwise is refused and starts such a search.
 */
final class MisfitSearches {
  private static final Duration QUICK = Duration.ofMillis(500);

  private static final class Search {
    final CompletableFuture<Misfit.Listing> listing;

    /** Checks the commits since the snapshot, and ends at one that may not fit. */
    final @Nullable Attempt trial;

    /** The role may replace them, and what was found in them then says nothing. */
    final Set<TreeId> trees;

    boolean isSlow;

    Search(CompletableFuture<Misfit.Listing> listing, @Nullable Attempt trial, Set<TreeId> trees) {
      this.trees = trees;
      this.listing = listing;
      this.trial = trial;
      isSlow = trial != null;
    }

    boolean clears(Set<TreeId> present) {
      return trial != null
          && trees.equals(present)
          && !trial.isOver()
          && listing.state() == CompletableFuture.State.SUCCESS
          && listing.resultNow().count() == 0;
    }
  }

  private final ShardTerm term;
  private final Gates gates;
  private final Readiness readiness;
  private final Map<SwitchKey, Search> searches = new HashMap<>();

  MisfitSearches(ShardTerm term, Gates gates, Readiness readiness) {
    this.term = term;
    this.gates = gates;
    this.readiness = readiness;
  }

  /** Returns the misfits of a switch that is ready, or nothing while the search goes on. */
  CompletableFuture<Optional<Misfit.Listing>> report(SwitchKey key) {
    return reportOnTrees(key).thenCompose(found -> gates.orphans().unless(found, key));
  }

  private CompletableFuture<Optional<Misfit.Listing>> reportOnTrees(SwitchKey key) {
    if (key.database().equals(DatabaseId.PRODUCTION) || record(key).activePlan().resets()) {
      return readiness.misfits(key).thenApply(Optional::of);
    }
    Search known = searches.get(key);
    Search search = known != null ? known : begin(key, readiness.misfits(key), null);
    return search
        .listing
        .thenApply(Optional::of)
        .applyToEither(
            term.after(QUICK)
                .thenApply(_ -> {
                  search.isSlow |= !search.listing.isDone();
                  return Optional.empty();
                }),
            listing -> listing);
  }

  /** Returns whether an attempt can learn its misfits in time. If not, this works towards that. */
  boolean readyForAttempt(SwitchKey key) {
    Search search = searches.get(key);
    if (search == null || !search.isSlow || search.clears(trees(key))) {
      return true;
    }
    if (search.listing.isDone()) {
      forget(key::equals);
      Attempt trial = gates.startTrial(record(key), key.database());
      begin(key, trial.search(() -> readiness.misfits(key)), trial);
    }
    return false;
  }

  /** Returns the misfits for an attempt that checks all commits by now, unless it must end. */
  CompletableFuture<Optional<Misfit.Listing>> forAttempt(SwitchKey key) {
    return inTreesForAttempt(key).thenCompose(found -> gates.orphans().unless(found, key));
  }

  private CompletableFuture<Optional<Misfit.Listing>> inTreesForAttempt(SwitchKey key) {
    Search search = searches.get(key);
    if (search == null || !search.isSlow) {
      return readiness.misfits(key).thenApply(Optional::of);
    }
    return CompletableFuture.completedFuture(
        search.clears(trees(key)) ? Optional.of(Misfit.Listing.NONE) : Optional.empty());
  }

  void forget(Predicate<SwitchKey> gone) {
    gates.orphans().forget(gone);
    for (SwitchKey key : searches.keySet().stream().filter(gone).toList()) {
      Search search = searches.remove(key);
      if (search != null && search.trial != null) {
        search.trial.end();
      }
    }
  }

  private Search begin(
      SwitchKey key, CompletableFuture<Misfit.Listing> listing, @Nullable Attempt trial) {
    var search = new Search(listing, trial, trees(key));
    searches.put(key, search);
    listing.whenComplete((_, failure) -> {
      if ((failure != null || !search.isSlow) && search.equals(searches.get(key))) {
        forget(key::equals);
      }
    });
    return search;
  }

  private Set<TreeId> trees(SwitchKey key) {
    return term.database(key.database()).switchTrees(record(key).activePlan());
  }

  private SwitchRecord record(SwitchKey key) {
    return term.state().switchOf(key.database(), key.id());
  }
}
