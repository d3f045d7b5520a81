package io.anabranch.protocol.client;

import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Multiset;
import io.anabranch.base.Scheduler;
import io.anabranch.net.NodeId;
import io.anabranch.protocol.Router;
import io.anabranch.protocol.sql.StatementRequests;
import io.anabranch.protocol.sql.StatementRequests.KeepAlive;
import io.anabranch.protocol.sql.StatementRequests.KeepCursors;
import io.anabranch.protocol.sql.TransactionId;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Tells shards, while there are any, which transactions and cursors this gateway still wants. */
final class KeepAlives {
  /** A shard's leader, or the one replica that holds a cursor. */
  record Place(int shard, @Nullable NodeId replica) {}

  private record Use(Place place, TransactionId transaction) {}

  private final Router router;
  private final Scheduler scheduler;
  private final Multiset<Use> uses = LinkedHashMultiset.create();
  private boolean scheduled;

  KeepAlives(Router router, Scheduler scheduler) {
    this.router = router;
    this.scheduler = scheduler;
  }

  synchronized void add(Place place, TransactionId transaction) {
    uses.add(new Use(place, transaction));
    schedule();
  }

  synchronized void remove(Place place, TransactionId transaction) {
    uses.remove(new Use(place, transaction));
  }

  private void schedule() {
    if (!scheduled && !uses.isEmpty()) {
      scheduled = true;
      scheduler.after(StatementRequests.KEEP_ALIVE_INTERVAL).thenRun(this::send);
    }
  }

  private void send() {
    var byPlace = new LinkedHashMap<Place, List<TransactionId>>();
    synchronized (this) {
      for (Use use : uses.elementSet()) {
        byPlace.computeIfAbsent(use.place(), _ -> new ArrayList<>()).add(use.transaction());
      }
      scheduled = false;
      schedule();
    }
    byPlace.forEach((place, transactions) -> {
      if (place.replica() == null) {
        router.call(
            place.shard(), new KeepAlive(transactions), StatementRequests.KEEP_ALIVE_INTERVAL);
      } else {
        router.callReplica(place.replica(), place.shard(), new KeepCursors(transactions));
      }
    });
  }
}
