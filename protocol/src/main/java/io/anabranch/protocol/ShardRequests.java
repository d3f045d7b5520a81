package io.anabranch.protocol;

import io.anabranch.base.Bytes;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.TableId;
import io.anabranch.net.Done;
import io.anabranch.net.Mark;
import io.anabranch.net.NodeId;
import io.anabranch.net.OpenToRetired;
import io.anabranch.net.Request;
import io.anabranch.protocol.control.Histories;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Small requests about a shard as a whole. Every one may be repeated. */
public final class ShardRequests {
  private ShardRequests() {}

  /**
   * Asks any replica whether it leads. One that does not may wait half a second, in case it soon
   * does. It takes the lane of statements, and so opens the connection that they need next.
   */
  public record Locate() implements Request<Standing>, OpenToRetired {}

  /**
   * What a replica believes of itself. A deposed leader may not know yet, but its term is lower.
   */
  public record Standing(boolean leading, long term) {}

  /** Reads a database's schema, or fails with 3D000. */
  public record ReadSchema(DatabaseId database) implements Request<Schema> {}

  /** Reads production's newest position, or a branch's P. */
  public record ReadPosition(DatabaseId database) implements Request<Position> {}

  /** A place in one shard's change log. */
  public record Position(long value) {}

  /** Takes numbers, none below the floor, that the counter never gives out again. */
  public record Lease(DatabaseId database, long counterId, long floor, long count)
      implements Request<Leased> {
    /** The shard that gives out numbers. */
    public static final int SHARD = 0;

    private static final String COPY_MISSING = "serial values and sequences wait for shard ";

    public static boolean isCopyMissing(SqlException error) {
      return String.valueOf(error.getMessage()).startsWith(COPY_MISSING);
    }

    /**
     * Returns the error of a request that has waited in vain for a shard's copy of the counters.
     */
    public static SqlException copyMissing(int shard) {
      return new SqlException(
          SqlState.CANNOT_CONNECT_NOW,
          COPY_MISSING + shard,
          "Shard 0 has started from its folders, which may be older than the rows of other shards.",
          "Nothing was committed. Try again when that shard has a majority of its replicas.");
    }
  }

  /** The first of the leased numbers. */
  public record Leased(long first) {}

  /** Asks where a counter's next lease would start, and logs nothing. */
  public record ReadCounter(DatabaseId database, long counterId) implements Request<Leased> {}

  /** Asks which gateways have leased or read any counter in the last so long. */
  public record ReadCounterUsers(Duration within) implements Request<CounterUsers> {}

  /** Names no gateways, as null, if the leader is too new to know. */
  public record CounterUsers(@Nullable List<NodeId> gateways) {}

  /**
   * Reads a number that changes whenever a row of a table of production takes another key on the
   * shard.
   *
   * @param begins whether later marks will be compared with this one. It then waits for the open
   *     transactions that it already counts
   */
  public record ReadKeyMark(TableId table, boolean begins) implements Request<KeyMark> {}

  /** The answer to {@link ReadKeyMark}. */
  public record KeyMark(long value) {}

  /** A small document that the catalog leaves on shards, so that gateways can do without it. */
  public record Notice(long version, Bytes content) {
    public static final Notice NONE = new Notice(0, Bytes.EMPTY);
  }

  /**
   * Replaces the notice, unless the shard holds one of the same version or a later one.
   *
   * @param onlyOver a notice of any other history stays too. It is null if none does, and before
   *     version 6
   */
  public record PostNotice(Notice notice, @Nullable Histories onlyOver) implements Request<Done> {
    public boolean replaces(Notice held) {
      return held.version() < notice.version()
          && (onlyOver == null || onlyOver.mayHaveGiven(held.version()));
    }
  }

  /** Reads how far the catalog's orders to a shard have gone. */
  public record ReadCatalogMarks() implements Request<CatalogMarks> {}

  /**
   * What no catalog that gave those orders can be behind.
   *
   * @param schemaVersion production's, or 0 on a branch shard
   * @param highestNumber the highest id of a switch, a cut, a step or a branch
   * @param branches the names of those that the shard was told to make, and not to drop
   * @param lastSwaps the id of the switch that gave each database its schema
   * @param refusals why the shard does not serve a database, for each that it does not
   * @param unlocked the branches that it lets be written; null before version 6
   */
  public record CatalogMarks(
      long schemaVersion,
      long noticeVersion,
      long highestNumber,
      Map<DatabaseId, String> branches,
      Map<DatabaseId, Long> lastSwaps,
      Map<DatabaseId, String> refusals,
      @Nullable Set<DatabaseId> unlocked) {}

  /** Reads how far a shard's log has come, if it agrees with all others on the database. */
  public record ReadMark(DatabaseId database) implements Request<Mark> {}

  /** Has a shard remember how far the others had come once all had obeyed an order. */
  public record Witness(DatabaseId database, Map<Integer, Mark> marks) implements Request<Done> {}

  /** Reads the change, as production's shards made it, that led on from a version. */
  public record ReadChange(long fromVersion) implements Request<SchemaChange> {}

  /** Asks how the swaps between two versions of a schema converted times to or from instants. */
  public record ReadTimeConversions(DatabaseId database, long fromVersion, long toVersion)
      implements Request<TimeConversions> {}

  /** The new values that hold such a conversion. There are none if those swaps are forgotten. */
  public record TimeConversions(List<Expr> values) {}

  /** Only a replica whose node was started with the operator's override for it answers. */
  public record IsLossAccepted() implements Request<Done> {}

  /** Reads the notice, or only its version. */
  public record ReadNotice(boolean withContent) implements Request<Notice> {}
}
