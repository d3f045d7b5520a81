package io.anabranch.shard.commit;

import io.anabranch.base.Bytes;
import io.anabranch.base.Futures;
import io.anabranch.base.Loop;
import io.anabranch.base.Scheduler;
import io.anabranch.base.SqlException;
import io.anabranch.net.NodeId;
import io.anabranch.net.Transport;
import io.anabranch.protocol.Router;
import io.anabranch.shard.state.Applier;
import io.anabranch.shard.state.CountingRole;
import io.anabranch.shard.state.ShardCommand;
import io.anabranch.shard.state.ShardState;
import io.anabranch.shard.state.TreeDigests;
import io.anabranch.shard.state.Versions;
import io.anabranch.shard.term.DiskWatch;
import io.anabranch.shard.term.LeadersLimit;
import io.anabranch.shard.term.LocalShard;
import io.anabranch.shard.term.StagingLimits;
import io.anabranch.store.Batch;
import io.anabranch.store.Store;
import java.util.List;

/** Shard 0, with a real store and real replicated state behind a {@link FakeLog}. */
record FakeShard(
    Loop loop,
    Scheduler scheduler,
    Store store,
    CountingRole role,
    ShardState state,
    TreeDigests digests,
    Versions versions,
    DiskWatch disks,
    FakeLog raft,
    Router router)
    implements LocalShard {
  static FakeShard of(Loop loop, Scheduler scheduler, Store store, Router router) {
    var role = new CountingRole();
    var state = new ShardState();
    var digests = new TreeDigests(Runnable::run);
    var versions = new Versions();
    var applier = new Applier(state, role, digests, versions, Runnable::run);
    var disks = new DiskWatch(1);
    disks.look(Long.MAX_VALUE / 2);
    var log =
        new FakeLog(command -> {
          Batch batch = store.batch();
          long index = store.appliedIndex() + 1;
          long result = applier.apply(store, batch, index, command);
          batch.commit(index);
          return result;
        });
    return new FakeShard(
        loop, scheduler, store, role, state, digests, versions, disks, log, router);
  }

  @Override
  public LeadersLimit leadersLimit() {
    return new LeadersLimit();
  }

  @Override
  public String embargo() {
    return null;
  }

  @Override
  public int shard() {
    return 0;
  }

  @Override
  public StagingLimits stagingLimits() {
    return StagingLimits.DEFAULT;
  }

  @Override
  public List<NodeId> peers() {
    return List.of();
  }

  @Override
  public Transport transport() {
    return router.transport();
  }

  @Override
  public void proposing(Bytes encoded, ShardCommand command) {}

  @Override
  public SqlException report(Throwable failure) {
    return (SqlException) Futures.cause(failure);
  }

  @Override
  public void discard(String reason) {
    throw new AssertionError(reason);
  }
}
