package io.anabranch.protocol.sql;

import io.anabranch.base.WireTag;
import io.anabranch.net.Mark;
import io.anabranch.net.Request;
import io.anabranch.protocol.ShardRequests.Position;
import io.anabranch.protocol.sql.StatementRequests.Seen;
import io.anabranch.protocol.sql.StatementRequests.Step;
import java.util.List;
import java.util.Map;

/**
 * What gateways send to commit a transaction. Every request may be repeated.
 *
 * <p>Each of its shards votes by one log entry, and the transaction has committed exactly when all
 * the votes are logged. Its stamp is the highest of theirs. Nothing else records the outcome first,
 * so whoever holds the votes knows it.
 */
public final class CommitRequests {
  private CommitRequests() {}

  /** When a shard's vote comes among the others. */
  public enum Turn {
    /** The others vote at the same time, so this shard prepares. */
    @WireTag(0x61b7d2)
    TOGETHER,
    /** The same, unless its rows are hot: it then passes them on, and defers its vote. */
    @WireTag(0x5e18af)
    TOGETHER_UNLESS_HOT,
    /** The others, if there are any, have prepared, so this shard commits at once. */
    @WireTag(0x2c90e5)
    LAST
  }

  /**
   * Asks for a shard's vote. Any error but 40003 says that the shard has not voted and never will.
   *
   * @param others the transaction's other shards
   * @param repeated whether an earlier copy may have arrived
   * @param votes where the others' votes are logged, if this is the last
   */
  public record Commit(
      Step step,
      List<Integer> others,
      Turn turn,
      Seen seen,
      boolean repeated,
      Map<Integer, Mark> votes)
      implements Request<Vote> {
    public Commit(Step step, List<Integer> others, Turn turn, Seen seen, boolean repeated) {
      this(step, others, turn, seen, repeated, Map.of());
    }
  }

  /**
   * A shard's answer to {@link Commit}.
   *
   * @param stamp the vote's stamp, or the commit's as long as a shard may have yet to learn it
   * @param position the commit's position, if it is applied here and wrote anything
   * @param mark a place in the shard's log at or after the vote
   */
  public record Vote(State state, long stamp, long position, Seen seen, Mark mark) {
    public enum State {
      /** It must be asked again, as the last. */
      @WireTag(0x1a6c73)
      DEFERRED,
      @WireTag(0x7d3a41)
      PREPARED,
      @WireTag(0x48f6bc)
      COMMITTED
    }
  }

  /**
   * Tells a shard the outcome. The answer is its position, if it wrote.
   *
   * @param cutId the newest cut that any vote came after
   * @param votes the places in the shards' logs that the outcome rests on
   */
  public record Conclude(
      TransactionId transaction, boolean commit, long cutId, long stamp, Map<Integer, Mark> votes)
      implements Request<Position> {
    /** Makes an outcome that rests on no other shard's vote. */
    public Conclude(TransactionId transaction, boolean commit, long cutId, long stamp) {
      this(transaction, commit, cutId, stamp, Map.of());
    }

    public static Conclude abort(TransactionId transaction) {
      return new Conclude(transaction, false, 0, 0);
    }
  }
}
