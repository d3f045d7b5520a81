package io.anabranch.shard.role;

import io.anabranch.base.Bytes;
import io.anabranch.base.Loop;
import io.anabranch.base.Scheduler;
import io.anabranch.model.schema.TableId;
import io.anabranch.net.NodeId;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.store.Store;
import io.anabranch.store.TreeId;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** What the shard server does for its role. Methods are for the loop. */
public interface ShardHost {
  int shard();

  Loop loop();

  Scheduler scheduler();

  /** Returns the store, which a Raft snapshot replaces; {@link ShardRole#load} follows. */
  Store store();

  /** Returns a folder on the store's disk for the role's own files. */
  Path folder();

  /**
   * Logs a role's command. Completes on the loop once applied here, or fails if this replica does
   * not lead.
   */
  CompletableFuture<Void> propose(Bytes command);

  /**
   * Completes on the loop once this replica, as leader, has applied all that was committed at the
   * call.
   */
  CompletableFuture<Void> confirmLeadership();

  /** Completes on the loop once the trees are complete or staged on a quorum. */
  CompletableFuture<Void> awaitTrees(Set<TreeId> trees, BuildQuorum quorum);

  /**
   * Completes with true only if this replica votes, and its log has no such command of the role's
   * that is still to be applied. The test runs on any thread, and only on short commands.
   */
  CompletableFuture<Boolean> logLacks(Predicate<Bytes> sought);

  /** Returns whether a switch is armed, or being armed, for any database. */
  boolean switching();

  /**
   * Returns whether writes to a table can no longer fail, and are yet to reach the role. Replicas
   * agree on that at each entry of the log. Only entries that 0.3.0 logged depend on it.
   */
  boolean isCommitting(DatabaseId database, TableId table);

  /** Returns whether the next command of the log waits for trees. Any thread. */
  boolean stalled();

  /** Returns how much has come of a snapshot, if one is on its way. Any thread. */
  OptionalLong snapshotBytes();

  /** Looks again at a command that was waiting for trees, and at the role's unfinished work. */
  void retryApply();

  /** Replaces this replica's damaged data, once a peer offers its own. Until then it works on. */
  void refetch(String reason);

  /** Checks this replica's files, and replaces them from a peer if they are damaged. Any thread. */
  void inspect();

  /**
   * Returns what is wrong with this replica's files, from when it is found until it is repaired.
   */
  @Nullable String damage();

  /**
   * Returns whether this replica leads or follows. Until it does, its data may be of another
   * history than the shard's.
   */
  boolean inGroup();

  /** Returns what this replica, if it leads, has found by comparing itself with other shards. */
  Wholeness wholeness();

  /** Returns, on a leader, the term in which the shard last started from its disks alone. */
  long startTerm();

  /** Returns the replicas that vote now, in the same order on each. Any thread. */
  List<NodeId> voters();
}
