package io.anabranch.shard.term;

import io.anabranch.base.WireTag;
import io.anabranch.net.Done;
import io.anabranch.net.Message;
import io.anabranch.net.NodeId;
import io.anabranch.net.Request;
import io.anabranch.protocol.ShardRequests;
import io.anabranch.protocol.sql.StampRequests.Stamp;
import io.anabranch.protocol.sql.StatementRequests;
import io.anabranch.protocol.sql.TransactionId;
import io.anabranch.shard.state.TreeDigests;
import io.anabranch.shard.state.TreeProgress;
import io.anabranch.store.TreeId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the shards of one cluster, and the replicas of one shard, send each other. */
public final class PeerRequests {
  private PeerRequests() {}

  /**
   * Asks a participant to promise that it can commit. It answers with the lowest stamp it accepts.
   */
  public record Prepare(StatementRequests.Step step, int decider) implements Request<Stamp> {}

  /**
   * Asks for a decision, from the only participant, which has prepared. The answer has the deciding
   * shard's position alone.
   *
   * @param stamp the lowest stamp that the participant accepts
   */
  public record Decide(StatementRequests.Commit commit, long stamp)
      implements Request<StatementRequests.Committed> {}

  /** Tells a participant the decision. The answer is its position, if it wrote. */
  public record Conclude(TransactionId transaction, boolean commit, long cutId, long stamp)
      implements Request<ShardRequests.Position> {
    public static Conclude abort(TransactionId transaction) {
      return new Conclude(transaction, false, 0, 0);
    }
  }

  /** Asks the deciding shard what became of a transaction. */
  public record Inquire(TransactionId transaction) implements Request<Verdict> {}

  /** A deciding shard's answer. It tells of a commit by {@link Conclude} itself. */
  public enum Verdict {
    @WireTag(0x39cf9b)
    ABORTED,
    @WireTag(0xef002a)
    WAIT
  }

  /** Asks a follower, which may soon lead, to connect with the leaders of other shards. */
  public record Meet(List<Integer> shards) implements Request<Done> {}

  /** Asks a leader to connect with the sender, a replica of the given shard. */
  public record Greet(NodeId from, int shard) implements Request<Done> {}

  /** Asks who waits for whom. */
  public record ListWaits() implements Request<Waits> {}

  /** One wait for a lock. Its number tells it from any other wait of the same two. */
  public record WaitsFor(TransactionId waiter, TransactionId holder, long number) {}

  /** All the waits on one shard. */
  public record Waits(List<WaitsFor> edges) {}

  /** Asks a replica how far it is with some trees. */
  public record ReadProgress(List<TreeId> trees) implements Request<TreeProgress> {}

  /** Asks a replica what it noted of the trees that an entry names. */
  public record ReadDigests(long logIndex) implements Request<Digests> {}

  /** The digest is null if the entry is not applied, or found the trees incomplete. */
  public record Digests(boolean applied, TreeDigests.@Nullable Digest digest) {}

  /** Tells a replica that its trees differ from those of a majority. */
  public record Discard(String reason) implements Message {}

  /** Tells the other replicas, for as long as it is so, that the sender is short of disk. */
  public record ShortOfDisk() implements Message {}

  /**
   * Tells a follower how long the latest commits took, for its node's budget.
   *
   * @param undisturbed whether no replica was building for a switch
   */
  public record WriteTimes(List<Long> nanos, boolean undisturbed) implements Message {}
}
