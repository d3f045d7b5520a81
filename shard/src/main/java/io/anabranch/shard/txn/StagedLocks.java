package io.anabranch.shard.txn;

import io.anabranch.protocol.DatabaseId;
import io.anabranch.shard.staging.Section;
import io.anabranch.shard.staging.StagedWrites;
import io.anabranch.shard.state.LockKey;
import io.anabranch.store.StoreReader;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The transactions that have staged something, and so hold locks that only their scratches list.
 */
public final class StagedLocks {
  private final Supplier<StoreReader> store;
  private final Set<ShardTransaction> holders = new LinkedHashSet<>();

  StagedLocks(Supplier<StoreReader> store) {
    this.store = store;
  }

  static Section sectionOf(LockKey key) {
    Section.Kind kind =
        switch (key.kind()) {
          case ROW -> Section.Kind.ROWS;
          case ROW_KEYS -> Section.Kind.ROW_KEYS;
          case SHARED_ROW -> Section.Kind.SHARED_ROWS;
          case SHARED_KEYS -> Section.Kind.SHARED_KEYS;
          case UNIQUE_VALUE -> Section.Kind.UNIQUE_VALUES;
          case ADVISORY -> Section.Kind.ADVISORY_LOCKS;
        };
    return new Section(kind, key.object());
  }

  /** Says what a transaction has staged now, which is null if nothing. */
  void update(ShardTransaction transaction, @Nullable StagedWrites staged) {
    transaction.staging().describe(staged);
    if (staged == null) {
      holders.remove(transaction);
    } else {
      holders.add(transaction);
    }
  }

  /** Gives back the memory of a term that has ended. */
  void close() {
    holders.forEach(holder -> holder.staging().dropFilter());
  }

  int count() {
    return holders.size();
  }

  /** Returns whether a large transaction of the database is prepared, committing or draining. */
  public boolean anyLogged(DatabaseId database) {
    return holders.stream()
        .anyMatch(holder ->
            holder.database().equals(database)
                && holder.stage().compareTo(ShardTransaction.Stage.LOGGED) >= 0);
  }

  /** Returns the first holder of a lock, other than the one who asks, that passes the test. */
  @Nullable ShardTransaction findHolder(
      @Nullable ShardTransaction asking, LockKey key, Predicate<ShardTransaction> test) {
    if (!holders.isEmpty()) {
      for (ShardTransaction holder : holders) {
        if (holder != asking && holds(holder, key) && test.test(holder)) {
          return holder;
        }
      }
    }
    return null;
  }

  private boolean holds(ShardTransaction transaction, LockKey key) {
    return transaction.staging().writes() != null
        && transaction.database().equals(key.database())
        && transaction.staging().holds(sectionOf(key), key.value(), store);
  }
}
