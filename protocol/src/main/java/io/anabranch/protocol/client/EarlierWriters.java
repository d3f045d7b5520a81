package io.anabranch.protocol.client;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import io.anabranch.protocol.sql.StatementRequests.AwaitEarlierWriters;
import io.anabranch.protocol.sql.TransactionId;

/**
 * The shards on which a connection's open transaction has updated a row ahead of its previous
 * writer's commit. The holder of a lock must see all that earlier holders wrote, on any shard, so
 * it waits for those commits before it reads.
 */
final class EarlierWriters {
  private final ClusterClient cluster;
  private final Cancellation cancellation;
  private final SetMultimap<TransactionId, Integer> shards = LinkedHashMultimap.create(1, 1);

  EarlierWriters(ClusterClient cluster, Cancellation cancellation) {
    this.cluster = cluster;
    this.cancellation = cancellation;
  }

  boolean isEmpty() {
    return shards.isEmpty();
  }

  void add(TransactionId transaction, int shard) {
    shards.put(transaction, shard);
  }

  void remove(TransactionId transaction) {
    shards.removeAll(transaction);
  }

  void await() {
    if (!isEmpty()) {
      shards.entries().stream()
          .map(entry ->
              cluster.router().call(entry.getValue(), new AwaitEarlierWriters(entry.getKey())))
          .toList()
          .forEach(cancellation::await);
      shards.clear();
    }
  }
}
