package io.anabranch.shard.term;

import io.anabranch.base.Bytes;
import io.anabranch.base.Loop;
import io.anabranch.base.Scheduler;
import io.anabranch.base.SqlException;
import io.anabranch.net.NodeId;
import io.anabranch.net.Transport;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.Router;
import io.anabranch.raft.RaftGroup;
import io.anabranch.shard.role.Database;
import io.anabranch.shard.role.ShardRole;
import io.anabranch.shard.state.ShardCommand;
import io.anabranch.shard.state.ShardState;
import io.anabranch.shard.state.TreeDigests;
import io.anabranch.shard.state.Versions;
import io.anabranch.store.Store;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The replica, as its leader's parts see it. Methods are for the loop. */
public interface LocalShard {
  int shard();

  /** Returns why no database may be served from this copy of the shard, if so. Any thread. */
  @Nullable String embargo();

  Loop loop();

  Scheduler scheduler();

  Store store();

  /** Returns whether the store's reads go to the disk just now. */
  default boolean isCold() {
    return store().reads().isCold();
  }

  ShardRole role();

  ShardState state();

  TreeDigests digests();

  Versions versions();

  DiskWatch disks();

  LeadersLimit leadersLimit();

  StagingLimits stagingLimits();

  RaftGroup<Long> raft();

  /** Returns the way to the other shards of this cluster. */
  Router router();

  /** Returns the other replicas of this shard. Any thread. */
  List<NodeId> peers();

  Transport transport();

  /** Says what some proposed bytes hold, so that applying them here needs no decoding. */
  void proposing(Bytes encoded, ShardCommand command);

  /** Stops using this replica's data, which a majority contradicts, even after a restart. */
  void discard(String reason);

  /** Returns the error that a client gets for a failure, and starts a repair if one is needed. */
  SqlException report(Throwable failure);

  /** Returns a database that exists, or fails with 3D000. */
  default Database database(DatabaseId id) {
    Database database = role().database(id);
    if (database == null) {
      throw ShardTerm.missingDatabase();
    }
    return state().withUndrained(id, database);
  }
}
