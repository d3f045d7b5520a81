package io.anabranch.shard.term;

import io.anabranch.base.WireTag;
import io.anabranch.base.budget.Commits;
import io.anabranch.model.expr.SlowValues;
import io.anabranch.net.Done;
import io.anabranch.net.Mark;
import io.anabranch.net.Message;
import io.anabranch.net.Request;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.sql.TransactionId;
import io.anabranch.shard.state.ShardState.CounterKey;
import io.anabranch.shard.state.TreeDigests;
import io.anabranch.shard.state.TreeProgress;
import io.anabranch.store.TreeId;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What the shards of one cluster, and the replicas of one shard, send each other. */
public final class PeerRequests {
  private PeerRequests() {}

  /** Asks another of a prepared transaction's shards for its vote. */
  public record Inquire(TransactionId transaction, DatabaseId database, int from)
      implements Request<Verdict> {}

  /**
   * What one shard knows of a transaction.
   *
   * @param stamp that of its vote, or of the commit
   * @param markedCut the newest cut whose marker it has logged
   * @param heldCut the cut for which it holds votes back, or 0
   * @param mark a place in its log at or after its vote
   */
  public record Verdict(State state, long stamp, long markedCut, long heldCut, Mark mark) {
    public enum State {
      /** It has not voted, and still may. */
      @WireTag(0xef002a)
      OPEN,
      @WireTag(0x7d3a41)
      PREPARED,
      @WireTag(0x48f6bc)
      COMMITTED,
      /** It has no vote in its log, and can never log one. */
      @WireTag(0x39cf9b)
      ABORTED
    }
  }

  /** Asks which transactions a shard has prepared and not concluded. */
  public record ListPrepared(int from) implements Request<PreparedIds> {}

  /**
   * The answer to {@link ListPrepared}.
   *
   * @param concluded where the shard last concluded a shared commit of each database
   * @param refused the databases for which its answer proves nothing
   */
  public record PreparedIds(
      Set<TransactionId> transactions, Map<DatabaseId, Mark> concluded, Set<DatabaseId> refused) {}

  /** Tells a shard how far its log must reach, and asks the same in return. */
  public record Compare(int from, Witnessed witnessed) implements Request<Witnessed> {}

  /** What one shard knows of another's log, and the last swap that it knows of, by database. */
  public record Witnessed(Map<DatabaseId, Mark> marks, Map<DatabaseId, CommittedSwitch> swaps) {}

  /** A switch that every shard has voted for, and the schema version that it leaves. */
  public record CommittedSwitch(long switchId, long fromVersion) {}

  /** Says that the operator has accepted what the sender has lost of some databases. */
  public record Waive(int from, List<DatabaseId> databases) implements Request<Done> {}

  /** Asks for a shard's copy of the counters. */
  public record ReadCounters() implements Request<CounterValues> {}

  public record CounterValues(Map<CounterKey, Long> values) {}

  /** Has a shard note how far some counters have come. */
  public record CopyCounters(Map<CounterKey, Long> values) implements Request<Done> {}

  /** Asks who waits for whom. */
  public record ListWaits() implements Request<Waits> {}

  /**
   * One wait for a lock. Its number tells it from any other wait of the same two.
   *
   * @param siblings the other transactions of the waiter's connection, which wait with it
   */
  public record WaitsFor(
      TransactionId waiter, TransactionId holder, long number, List<TransactionId> siblings) {}

  /** All the waits on one shard. */
  public record Waits(List<WaitsFor> edges) {}

  /** Asks a replica how far it is with some trees. */
  public record ReadProgress(List<TreeId> trees) implements Request<TreeProgress> {}

  /** Asks what is left to build for a replica that has applied the log so far. */
  public record ReadBacklog(long appliedIndex) implements Request<Backlog> {}

  /**
   * What builds have read of their sources, on the replica that answers.
   *
   * @param nextBytes for the next entry that needs trees
   * @param laterBytes since that entry
   * @param snapshotBytes the size of that replica's state
   */
  public record Backlog(long nextBytes, long laterBytes, long snapshotBytes) {
    public static final Backlog NONE = new Backlog(0, 0, 0);
  }

  /** Asks a replica what it noted of the trees that an entry names. */
  public record ReadDigests(long logIndex) implements Request<Digests> {}

  /** The digest is null if the entry is not applied, or found the trees incomplete. */
  public record Digests(boolean applied, TreeDigests.@Nullable Digest digest) {}

  /** Tells a replica that its trees differ from those of a majority. */
  public record Discard(String reason) implements Message {}

  /** Spares a follower the work on a value that a coming commit may need. It may be lost. */
  public record SlowValue(SlowValues.Known known) implements Message {}

  /** Tells the other replicas, for as long as it is so, that the sender is short of disk. */
  public record ShortOfDisk() implements Message {}

  /**
   * Has a follower's background work give way, before its leader refuses any client.
   *
   * @param limit the backlog beyond which the leader refuses
   */
  public record NearSaturation(int limit) implements Message {}

  /** Tells a follower how long the latest commits took, for its node's budget. */
  public record WriteTimes(Commits commits) implements Message {}
}
