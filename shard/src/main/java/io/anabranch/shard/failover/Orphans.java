package io.anabranch.shard.failover;

import io.anabranch.base.Futures;
import io.anabranch.net.CallException;
import io.anabranch.net.NodeId;
import io.anabranch.net.Topology;
import io.anabranch.net.Transport;
import io.anabranch.protocol.sql.StatementRequests.Abandoned;
import io.anabranch.protocol.sql.StatementRequests.FindAbandoned;
import io.anabranch.protocol.sql.TransactionId;
import io.anabranch.shard.term.PeerRequests.WaitsFor;
import io.anabranch.shard.term.ShardTerm;
import io.anabranch.shard.txn.ShardTransaction;
import io.anabranch.shard.txn.ShardTransaction.Stage;
import io.anabranch.shard.txn.Transactions;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Rolls back transactions that nobody will end, without waiting for them to expire. When an idle
 * one holds others up, or has missed a keep-alive, its gateway is asked. That gateway may have
 * ended it, have started again since, or be down. Silence proves nothing, and is left to the
 * expiry.
 */
public final class Orphans {
  private static final int IDLE_TICKS = 2;
  private static final int OVERDUE_TICKS = 15;
  private static final Duration PATIENCE = Duration.ofMillis(500);

  private final ShardTerm term;
  private final Transactions transactions;

  /** The client numbers about which a question is under way. */
  private final Set<Long> asking = new HashSet<>();

  public Orphans(ShardTerm term, Transactions transactions) {
    this.term = term;
    this.transactions = transactions;
  }

  public void tick() {
    List<ShardTransaction> idle = transactions.all().stream().filter(Orphans::isIdle).toList();
    if (idle.isEmpty()) {
      return;
    }
    Set<TransactionId> holders =
        transactions.locks().waits().stream().map(WaitsFor::holder).collect(Collectors.toSet());
    idle.stream()
        .collect(
            Collectors.groupingBy(
                transaction -> transaction.id().slot().client(), TreeMap::new, Collectors.toList()))
        .forEach((client, own) -> {
          // One question covers them all, since those in the queue are the next to hold the lock.
          if (!asking.contains(client) && own.stream().anyMatch(one -> isSuspect(one, holders))) {
            TransactionId.gatewayOf(client, transport().knownNodes())
                .ifPresent(
                    gateway -> ask(gateway, client, own.stream().map(one -> one.id()).toList()));
          }
        });
  }

  private static boolean isIdle(ShardTransaction transaction) {
    return transaction.stage() == Stage.OPEN
        && !transaction.autocommit()
        && transaction.idleTicks() >= IDLE_TICKS;
  }

  private boolean isSuspect(ShardTransaction transaction, Set<TransactionId> holders) {
    return holders.contains(transaction.id())
        || transactions.earlyReleases().includes(transaction)
        || transaction.isAwaitedElsewhere()
        || transaction.idleTicks() >= OVERDUE_TICKS;
  }

  private void ask(NodeId gateway, long client, List<TransactionId> ids) {
    asking.add(client);
    var question = new FindAbandoned(term.shard().shard(), ids);
    term.onLoop(transport().call(gateway, Topology.NODE_GROUP, question, PATIENCE))
        .exceptionally(failure -> new Abandoned(isDown(failure) ? ids : List.of()))
        .thenAccept(abandoned -> {
          asking.remove(client);
          abandoned.transactions().forEach(transactions::rollBack);
        });
  }

  private static boolean isDown(Throwable failure) {
    return Futures.cause(failure) instanceof CallException.NotDelivered unsent
        && unsent.nodeIsDown();
  }

  private Transport transport() {
    return term.shard().transport();
  }
}
