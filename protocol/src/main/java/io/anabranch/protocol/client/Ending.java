package io.anabranch.protocol.client;

import io.anabranch.base.Bytes;
import io.anabranch.base.Futures;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.schema.TableId;
import io.anabranch.net.Done;
import io.anabranch.protocol.sql.CommitRequests.Commit;
import io.anabranch.protocol.sql.CommitRequests.Turn;
import io.anabranch.protocol.sql.StatementRequests;
import io.anabranch.protocol.sql.StatementRequests.AwaitTranslation;
import io.anabranch.protocol.sql.StatementRequests.Ride;
import io.anabranch.protocol.sql.StatementRequests.Rollback;
import io.anabranch.protocol.sql.StatementRequests.Step;
import io.anabranch.protocol.sql.StatementRequests.Translated;
import io.anabranch.protocol.sql.TransactionId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;

/** Ends a transaction on its shards: by a commit, with a schema switch, or by a rollback. */
final class Ending {
  private final ShardSession session;
  private final Parts parts;
  private final Steps steps;
  private final WriteNotes notes;
  private final ClusterClient cluster;
  private final TransactionId id;
  private final Map<Integer, Ride> riding = new HashMap<>(0);
  private boolean ended;

  Ending(ShardSession session, Parts parts, Steps steps, WriteNotes notes) {
    this.session = session;
    this.parts = parts;
    this.steps = steps;
    this.notes = notes;
    this.cluster = session.cluster();
    this.id = parts.id();
  }

  void requireOpen() {
    if (ended) {
      throw new IllegalStateException("the transaction has ended");
    }
  }

  /** Takes what checks the foreign keys on a shard that asks for that. */
  void commit(IntConsumer checkKeys) {
    boolean outcomeKnown = false;
    try {
      notes.send();
      for (var voters = participants();
          !voters.isEmpty() && !commit(voters);
          voters = participants()) {
        checkKeys.accept(voters.firstKey());
      }
      outcomeKnown = true;
    } catch (SqlException e) {
      outcomeKnown = e.state() != SqlState.STATEMENT_COMPLETION_UNKNOWN;
      throw e;
    } finally {
      end(outcomeKnown);
    }
  }

  private SortedMap<Integer, Step> participants() {
    int number = steps.next();
    var participants = new TreeMap<Integer, Step>();
    parts
        .byShard()
        .forEach((shard, part) -> {
          if (part.hasEffects()) {
            participants.put(shard, parts.step(shard, number));
          }
        });
    return participants;
  }

  void ride(long switchId, Map<Integer, Map<TableId, List<Bytes>>> firstRows) {
    int number = steps.next();
    firstRows.keySet().forEach(parts::join);
    var calls = new ArrayList<CompletableFuture<Done>>();
    parts
        .byShard()
        .forEach((shard, part) -> {
          if (part.hasEffects() || firstRows.containsKey(shard)) {
            var ride =
                new Ride(
                    parts.step(shard, number),
                    session.database().id(),
                    switchId,
                    firstRows.getOrDefault(shard, Map.of()),
                    cluster.seen(shard));
            riding.put(shard, ride);
            calls.add(cluster.router().call(shard, ride));
          }
        });
    calls.forEach(cluster::await);
  }

  void arrived() {
    var rides = new TreeMap<>(riding);
    List<Map.Entry<Integer, Long>> answered =
        cluster.await(Futures.successes(askForReceipts(rides)));
    boolean complete = answered.size() == rides.size();
    if (complete) {
      session.committed(positions(answered));
    } else {
      // The commit stands, so a shard that has just failed is asked again only for whoever wants to
      // know.
      session.committedAt(() ->
          positions(askForReceipts(rides).stream().map(session.cancellation()::await).toList()));
    }
    riding.keySet().forEach(parts::leave);
    riding.clear();
    end(complete);
  }

  private List<CompletableFuture<Map.Entry<Integer, Long>>> askForReceipts(
      Map<Integer, Ride> rides) {
    var receipts = new ArrayList<CompletableFuture<Map.Entry<Integer, Long>>>();
    rides.forEach((shard, ride) ->
        receipts.add(
            cluster
                .router()
                .call(shard, new Commit(ride.step(), List.of(), Turn.LAST, ride.seen(), true))
                .thenApply(vote -> Map.entry(shard, vote.position()))));
    return receipts;
  }

  private static SortedMap<Integer, Long> positions(List<Map.Entry<Integer, Long>> receipts) {
    var positions = new TreeMap<Integer, Long>();
    receipts.stream()
        .filter(receipt -> receipt.getValue() != StatementRequests.NO_POSITION)
        .forEach(receipt -> positions.put(receipt.getKey(), receipt.getValue()));
    return positions;
  }

  void rollback() {
    end(riding.isEmpty());
  }

  /** Returns false if its only shard has foreign keys to check first. */
  private boolean commit(SortedMap<Integer, Step> participants) {
    List<Integer> large =
        participants.keySet().stream().filter(shard -> parts.join(shard).large).toList();
    awaitTranslation(large, participants);
    try {
      session.committed(
          new Coordinator(cluster, id, participants).commit(parts.hottest(participants.keySet())));
    } catch (SqlException e) {
      if (StatementRequests.areKeysUnchecked(e)) {
        return false;
      }
      throw e;
    }
    participants.keySet().forEach(parts::leave);
    large.forEach(shard -> cluster.awaitDrain(shard, id));
    return true;
  }

  /**
   * Translating may take far longer than a vote may, and nothing is in doubt until one is asked.
   */
  private void awaitTranslation(List<Integer> shards, Map<Integer, Step> participants) {
    var busy = new TreeMap<>(participants);
    busy.keySet().retainAll(shards);
    while (!busy.isEmpty()) {
      var calls = new TreeMap<Integer, CompletableFuture<Translated>>();
      busy.forEach((shard, step) ->
          calls.put(shard, cluster.router().call(shard, new AwaitTranslation(step))));
      calls.forEach((shard, call) -> {
        if (session.cancellation().await(call).done()) {
          busy.remove(shard);
        }
      });
    }
  }

  private void end(boolean outcomeKnown) {
    if (ended) {
      return;
    }
    ended = true;
    session.ended(id);
    session.earlierWriters().remove(id);
    var calls = new ArrayList<CompletableFuture<Done>>();
    for (int shard : List.copyOf(parts.byShard().keySet())) {
      calls.add(cluster.router().call(shard, new Rollback(id)));
      parts.leave(shard);
    }
    cluster.awaitAtMost(Transaction.UNDO_WAIT, calls);
    if (outcomeKnown) {
      cluster.slots().giveBack(id);
    }
  }
}
