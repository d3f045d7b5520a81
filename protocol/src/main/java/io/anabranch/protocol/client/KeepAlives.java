package io.anabranch.protocol.client;

import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Multiset;
import io.anabranch.base.Scheduler;
import io.anabranch.net.NodeId;
import io.anabranch.net.NodeKind;
import io.anabranch.net.Topology;
import io.anabranch.net.Transport;
import io.anabranch.protocol.Router;
import io.anabranch.protocol.sql.StampRequests.KeepStamps;
import io.anabranch.protocol.sql.StatementRequests;
import io.anabranch.protocol.sql.StatementRequests.Abandoned;
import io.anabranch.protocol.sql.StatementRequests.FindAbandoned;
import io.anabranch.protocol.sql.StatementRequests.KeepAlive;
import io.anabranch.protocol.sql.StatementRequests.KeepCursors;
import io.anabranch.protocol.sql.TransactionId;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Tells shards which transactions, cursors and stamps this gateway still wants: every second while
 * there are any, and whenever a leader asks. A transaction is here from before its first request to
 * a shard, and never comes back once it has left.
 */
final class KeepAlives {
  /** A shard's leader, or the one replica that holds a cursor. */
  record Place(int shard, @Nullable NodeId replica) {}

  private record Use(Place place, TransactionId transaction) {}

  private record StampUse(int shard, long stamp) {}

  private final Router router;
  private final Scheduler scheduler;
  private final Multiset<Use> uses = LinkedHashMultiset.create();
  private final Multiset<StampUse> stamps = LinkedHashMultiset.create();
  private boolean scheduled;

  KeepAlives(Router router, Scheduler scheduler) {
    this.router = router;
    this.scheduler = scheduler;
  }

  Transport.Registration answerShards(NodeKind shards) {
    Transport transport = router.transport();
    return transport.serve(
        Topology.NODE_GROUP,
        FindAbandoned.class,
        Set.of(shards),
        (_, request) -> CompletableFuture.completedFuture(abandoned(request)));
  }

  synchronized void add(Place place, TransactionId transaction) {
    uses.add(new Use(place, transaction));
    schedule();
  }

  synchronized void remove(Place place, TransactionId transaction) {
    uses.remove(new Use(place, transaction));
  }

  synchronized void addStamp(Set<Integer> shards, long stamp) {
    shards.forEach(shard -> stamps.add(new StampUse(shard, stamp)));
    schedule();
  }

  synchronized void removeStamp(Set<Integer> shards, long stamp) {
    shards.forEach(shard -> stamps.remove(new StampUse(shard, stamp)));
  }

  private synchronized Abandoned abandoned(FindAbandoned request) {
    var leader = new Place(request.shard(), null);
    return new Abandoned(
        request.transactions().stream().filter(id -> !uses.contains(new Use(leader, id))).toList());
  }

  private void schedule() {
    if (!scheduled && !(uses.isEmpty() && stamps.isEmpty())) {
      scheduled = true;
      scheduler.after(StatementRequests.KEEP_ALIVE_INTERVAL).thenRun(this::send);
    }
  }

  private void send() {
    var byPlace = new LinkedHashMap<Place, List<TransactionId>>();
    var stampsByShard = new LinkedHashMap<Integer, List<Long>>();
    synchronized (this) {
      for (StampUse use : stamps.elementSet()) {
        stampsByShard.computeIfAbsent(use.shard(), _ -> new ArrayList<>()).add(use.stamp());
      }
      for (Use use : uses.elementSet()) {
        byPlace.computeIfAbsent(use.place(), _ -> new ArrayList<>()).add(use.transaction());
      }
      scheduled = false;
      schedule();
    }
    stampsByShard.forEach((shard, kept) ->
        router.tellReplicas(shard, new KeepStamps(kept), StatementRequests.KEEP_ALIVE_INTERVAL));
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
