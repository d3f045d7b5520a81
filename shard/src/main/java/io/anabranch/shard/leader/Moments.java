package io.anabranch.shard.leader;

import io.anabranch.net.Done;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.MomentRequests;
import io.anabranch.protocol.ShardRequests;
import io.anabranch.shard.state.ShardState;
import io.anabranch.shard.state.ShardState.CounterKey;
import io.anabranch.shard.term.ShardTerm;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** A production leader's answers to {@link MomentRequests}. */
record Moments(ShardTerm term, Counters counters) {

  CompletableFuture<MomentRequests.Looked> look() {
    // A shard that was put back from an older copy may lack its half of a commit.
    term.agreement().requireAll(DatabaseId.PRODUCTION);
    return term.settled()
        .thenCompose(_ -> term.confirm())
        .thenApply(_ ->
            new MomentRequests.Looked(
                term.state().stamp(),
                schemaVersion(),
                term.state().prepared().all().values().stream()
                    .anyMatch(record -> record.vote() == null && !record.awaitsSwap()),
                term.shard().role().position(DatabaseId.PRODUCTION),
                term.shard().role().logChecksum(),
                null));
  }

  CompletableFuture<Done> close(MomentRequests.Close request) {
    return term.stamps().fence(request.stamp()).thenApply(_ -> Done.DONE);
  }

  CompletableFuture<MomentRequests.Sealed> seal(MomentRequests.Seal request) {
    term.agreement().requireAll(DatabaseId.PRODUCTION);
    MomentRequests.Looked looked = request.looked().get(term.shard().shard());
    return term.shard()
        .role()
        .logPasses(looked.position(), looked.checksum())
        .thenCompose(sameLog -> term.confirm().thenApply(_ -> sameLog))
        .thenApply(sameLog ->
            new MomentRequests.Sealed(
                sameLog,
                term.state().isCompleteThrough(request.stamp()),
                term.shard().role().position(DatabaseId.PRODUCTION),
                term.shard().role().logChecksum(),
                schemaVersion(),
                term.shard().shard() == ShardRequests.Lease.SHARD ? counterValues() : Map.of()));
  }

  CompletableFuture<Done> raise(MomentRequests.RaiseCounters request) {
    Map<CounterKey, Long> values = new HashMap<>();
    request
        .counters()
        .forEach((id, value) -> values.put(new CounterKey(DatabaseId.PRODUCTION, id), value));
    return counters.raise(values);
  }

  private Map<Long, Long> counterValues() {
    ShardState state = term.state();
    Map<Long, Long> values = new HashMap<>();
    state.counters().all().forEach((key, value) -> values.put(key.counterId(), value));
    state
        .counterAliases()
        .all()
        .forEach((alias, key) -> values.put(alias.counterId(), state.counter(key)));
    return values;
  }

  private long schemaVersion() {
    return term.database(DatabaseId.PRODUCTION).schema().version();
  }
}
