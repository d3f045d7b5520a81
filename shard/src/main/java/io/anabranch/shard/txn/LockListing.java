package io.anabranch.shard.txn;

import io.anabranch.protocol.sql.LockRequests;
import io.anabranch.protocol.sql.LockRequests.Lock;
import io.anabranch.protocol.sql.LockRequests.Subject;
import io.anabranch.shard.state.LockKey;
import io.anabranch.shard.state.SavedTransaction.HeldLock;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.Stream;

/** Lists a leader's locks for an operator. A transaction's rows count once for each table. */
public final class LockListing {
  private LockListing() {}

  public static List<Lock> of(Transactions transactions) {
    return transactions.all().stream()
        .flatMap(transaction ->
            Stream.concat(held(transaction), awaited(transaction, transactions.locks())))
        .toList();
  }

  private static Stream<Lock> held(ShardTransaction transaction) {
    if (!transaction.holdsLocks()) {
      return Stream.empty();
    }
    return Stream.concat(
            transaction.tables().stream().map(table -> new LockRequests.Rows(table.value())),
            transaction.locks().stream()
                .map(HeldLock::key)
                .filter(key -> key.kind() == LockKey.Kind.ADVISORY)
                .map(LockListing::subjectOf))
        .distinct()
        .map(subject -> new Lock(transaction.id(), transaction.database(), subject, List.of()));
  }

  private static Stream<Lock> awaited(ShardTransaction transaction, LockTable locks) {
    return Stream.ofNullable(transaction.locks().waitingFor())
        .map(wait ->
            new Lock(
                transaction.id(),
                transaction.database(),
                subjectOf(wait.key()),
                locks.blockers(transaction, wait.key()).stream()
                    .map(ShardTransaction::id)
                    .toList()));
  }

  /** An advisory lock has two keys, which differ in their first letter. */
  private static Subject subjectOf(LockKey key) {
    return key.kind() == LockKey.Kind.ADVISORY
        ? new LockRequests.Advisory(
            new String(key.value().array(), StandardCharsets.UTF_8).substring(1))
        : new LockRequests.Rows(key.object());
  }
}
