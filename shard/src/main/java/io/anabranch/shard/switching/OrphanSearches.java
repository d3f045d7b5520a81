package io.anabranch.shard.switching;

import com.google.common.collect.Maps;
import io.anabranch.base.Futures;
import io.anabranch.base.SqlException;
import io.anabranch.model.row.RowChange;
import io.anabranch.protocol.Misfit;
import io.anabranch.protocol.sql.StatementRequests;
import io.anabranch.shard.state.SwitchRecord;
import io.anabranch.shard.term.ShardTerm;
import io.anabranch.shard.txn.ShardTransaction;
import io.anabranch.shard.txn.Transactions;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** The searches for orphans, one for each switch that is ready and brings foreign keys. */
final class OrphanSearches {
  private static final Duration QUICK = Duration.ofMillis(500);
  private static final CompletableFuture<Optional<Misfit.Listing>> UNKNOWN =
      CompletableFuture.completedFuture(Optional.empty());

  private final ShardTerm term;
  private final Transactions transactions;
  private final Map<SwitchKey, OrphanSearch> searches = new LinkedHashMap<>();
  private final Set<SwitchKey> setbacks = new HashSet<>();

  OrphanSearches(ShardTerm term, Transactions transactions) {
    this.term = term;
    this.transactions = transactions;
  }

  /** Hears of a commit or a prepare that is being logged. */
  void committing(ShardTransaction transaction, List<RowChange> changes) {
    if (!searches.isEmpty()) {
      dropSpoiled();
      searches.forEach((key, search) -> {
        if (key.database().equals(transaction.database())) {
          search.committing(transaction, changes);
        }
      });
    }
  }

  private void dropSpoiled() {
    for (SwitchKey key :
        List.copyOf(Maps.filterValues(searches, search -> !search.holds()).keySet())) {
      searches.remove(key);
      setbacks.add(key);
    }
  }

  long rowsRead(SwitchKey key) {
    OrphanSearch search = searches.get(key);
    return search == null ? 0 : search.rowsRead();
  }

  /** Returns whether a search has come to nothing since the last call. */
  boolean takeSetback(SwitchKey key) {
    dropSpoiled();
    return setbacks.remove(key);
  }

  void forget(Predicate<SwitchKey> gone) {
    dropSpoiled();
    setbacks.removeIf(gone);
  }

  /**
   * Returns a switch's other misfits if it has any, or else its orphans, or nothing while a search
   * goes on.
   */
  CompletableFuture<Optional<Misfit.Listing>> unless(
      Optional<Misfit.Listing> others, SwitchKey key) {
    dropSpoiled();
    SwitchRecord record = term.state().switchOf(key.database(), key.id());
    if (others.isEmpty() || others.get().count() > 0 || !record.active()) {
      return CompletableFuture.completedFuture(others);
    }
    OrphanSearch known = searches.get(key);
    if (known != null) {
      return list(known);
    }
    NewKeys keys = NewKeys.of(term, key.database(), record.activePlan());
    if (keys.links().isEmpty()) {
      return CompletableFuture.completedFuture(others);
    }
    if (transactions.putOffByLargeCommit(key.database())
        || !term.database(key.database()).switchPlanned()) {
      return UNKNOWN;
    }
    var search = new OrphanSearch(term, key, keys);
    searches.put(key, search);
    transactions.prepared().all().stream()
        .filter(transaction -> transaction.database().equals(key.database()))
        .forEach(transaction -> search.committing(transaction, transaction.writes().changes()));
    search.start();
    return list(search);
  }

  private CompletableFuture<Optional<Misfit.Listing>> list(OrphanSearch search) {
    return search
        .scanned()
        .acceptEither(term.after(QUICK), _ -> {})
        .thenCompose(_ -> search.scanned().isDone() ? search.list() : UNKNOWN)
        .exceptionallyCompose(failure ->
            Futures.cause(failure) instanceof SqlException error
                    && StatementRequests.isIndexUnfinished(error)
                ? term.after(QUICK).thenCompose(_ -> UNKNOWN)
                : CompletableFuture.failedFuture(failure));
  }
}
