package io.anabranch.shard.txn;

import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.SwitchRequests;
import io.anabranch.protocol.sql.Arguments;
import io.anabranch.protocol.sql.Operation;
import io.anabranch.protocol.sql.StatementRequests.Statement;
import io.anabranch.shard.query.OwnRows;
import io.anabranch.shard.staging.StagedWrites;
import io.anabranch.shard.state.LockKey;
import io.anabranch.shard.state.Prepared;
import io.anabranch.shard.term.ShardTerm;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The transactions whose prepare is proposed and whose conclusion is not yet applied, and the waits
 * of those who must not read past them.
 */
public final class PreparedTransactions {
  private static final CompletableFuture<Void> NOTHING = CompletableFuture.completedFuture(null);

  private final ShardTerm term;
  private final LockTable locks;
  private final Set<ShardTransaction> prepared = new LinkedHashSet<>();

  PreparedTransactions(ShardTerm term, LockTable locks) {
    this.term = term;
    this.locks = locks;
  }

  public List<ShardTransaction> all() {
    return List.copyOf(prepared);
  }

  public boolean contains(ShardTransaction transaction) {
    return prepared.contains(transaction);
  }

  public void add(ShardTransaction transaction, Prepared.@Nullable Rider rider) {
    transaction.prepared(rider);
    prepared.add(transaction);
  }

  void remove(ShardTransaction transaction) {
    prepared.remove(transaction);
  }

  /**
   * Completes once the prepared transactions that wrote what a statement reads have ended. One may
   * be visible on another shard already, and must not seem to come undone here.
   */
  public CompletableFuture<Void> awaitWriters(Statement statement, Operation.Source source) {
    return await(mayBeMetBy(statement, source), ShardTransaction::ended);
  }

  /** Like {@link #awaitWriters}, for a statement that also finds rows that are not yet applied. */
  public CompletableFuture<Void> awaitFinalRows(Statement statement, Operation.Source source) {
    return await(mayBeMetBy(statement, source), ShardTransaction::rowsFinal);
  }

  /**
   * Returns the end of one who keeps a transaction from a lock, if all who do are prepared, and
   * otherwise null. Their commits may be visible elsewhere, so not even a statement that waits for
   * no lock may report this one.
   */
  public @Nullable CompletableFuture<Void> awaitHolder(ShardTransaction asking, LockKey key) {
    Set<ShardTransaction> holders = locks.blockers(asking, key);
    return !holders.isEmpty() && holders.stream().allMatch(this::endsSoon)
        ? term.onLoop(holders.iterator().next().ended())
        : null;
  }

  /** Riders and large transactions may keep their locks for long. */
  private boolean endsSoon(ShardTransaction transaction) {
    Prepared record = term.state().prepared().get(transaction.id());
    return record != null && record.rider() == null && record.staged() == null;
  }

  private static Predicate<ShardTransaction> mayBeMetBy(
      Statement statement, Operation.Source source) {
    return transaction ->
        transaction.database().equals(statement.database())
            && mayMeet(transaction, source, statement.arguments());
  }

  private static boolean mayMeet(
      ShardTransaction transaction, Operation.Source source, Arguments arguments) {
    StagedWrites staged = transaction.staging().writes();
    return staged != null
        ? staged.mayMeet(source, arguments)
        : OwnRows.meets(transaction.writes().of(source.table()), source, arguments);
  }

  /** Completes once the transactions that are now prepared in a database have ended. */
  public CompletableFuture<Void> awaitAll(DatabaseId database) {
    return awaitAll(database, _ -> true);
  }

  /** Completes once those of them that pass a test have ended. */
  public CompletableFuture<Void> awaitAll(DatabaseId database, Predicate<ShardTransaction> which) {
    return await(
        transaction -> transaction.database().equals(database) && which.test(transaction),
        ShardTransaction::ended);
  }

  /** Like {@link #awaitAll}, for those whose rows show with a swap. */
  public CompletableFuture<Void> awaitRiders(DatabaseId database) {
    return awaitAll(database, transaction -> transaction.rides() != null);
  }

  private CompletableFuture<Void> await(
      Predicate<ShardTransaction> which,
      Function<ShardTransaction, CompletableFuture<Void>> event) {
    var events = new ArrayList<CompletableFuture<Void>>();
    for (ShardTransaction transaction : prepared) {
      if (which.test(transaction)) {
        events.add(ifMaybeVisible(transaction, event));
      }
    }
    if (events.isEmpty()) {
      return NOTHING;
    }
    CompletableFuture<Void> all =
        CompletableFuture.allOf(events.toArray(CompletableFuture<?>[]::new));
    return all.isDone() ? NOTHING : term.onLoop(all);
  }

  /**
   * Returns a prepared transaction's event, or nothing once no shard can have shown its commit. A
   * rider shows only with its swap, for which this shard must be armed, and the catalog that would
   * arm it may be down.
   */
  private CompletableFuture<Void> ifMaybeVisible(
      ShardTransaction transaction, Function<ShardTransaction, CompletableFuture<Void>> event) {
    CompletableFuture<Void> awaited = event.apply(transaction);
    Long switchId = transaction.rides();
    Prepared record = term.state().prepared().get(transaction.id());
    if (switchId == null || awaited.isDone() || (record != null && !record.awaitsSwap())) {
      return awaited;
    }
    if (term.state().switchOf(transaction.database(), switchId).phase()
        != SwitchRequests.Phase.ARMED) {
      return NOTHING;
    }
    transaction.awaitedElsewhere();
    return awaited
        .acceptEither(term.after(ShardTerm.TICK), _ -> {})
        .thenCompose(_ -> ifMaybeVisible(transaction, event));
  }
}
