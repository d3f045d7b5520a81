package io.anabranch.protocol.client;

import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Multiset;
import io.anabranch.base.Scheduler;
import io.anabranch.protocol.Router;
import io.anabranch.protocol.sql.StatementRequests;
import io.anabranch.protocol.sql.StatementRequests.KeepAlive;
import io.anabranch.protocol.sql.TransactionId;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;

/** Tells shards, while there are any, which transactions and cursors this gateway still wants. */
final class KeepAlives {
  private record Use(int shard, TransactionId transaction) {}

  private final Router router;
  private final Scheduler scheduler;
  private final Multiset<Use> uses = LinkedHashMultiset.create();
  private boolean scheduled;

  KeepAlives(Router router, Scheduler scheduler) {
    this.router = router;
    this.scheduler = scheduler;
  }

  synchronized void add(int shard, TransactionId transaction) {
    uses.add(new Use(shard, transaction));
    schedule();
  }

  synchronized void remove(int shard, TransactionId transaction) {
    uses.remove(new Use(shard, transaction));
  }

  private void schedule() {
    if (!scheduled && !uses.isEmpty()) {
      scheduled = true;
      scheduler.after(StatementRequests.KEEP_ALIVE_INTERVAL).thenRun(this::send);
    }
  }

  private void send() {
    var byShard = new TreeMap<Integer, List<TransactionId>>();
    synchronized (this) {
      for (Use use : uses.elementSet()) {
        byShard.computeIfAbsent(use.shard(), shard -> new ArrayList<>()).add(use.transaction());
      }
      scheduled = false;
      schedule();
    }
    byShard.forEach((shard, transactions) ->
        router.call(shard, new KeepAlive(transactions), StatementRequests.KEEP_ALIVE_INTERVAL));
  }
}
