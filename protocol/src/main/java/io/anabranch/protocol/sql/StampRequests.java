package io.anabranch.protocol.sql;

import io.anabranch.base.Futures;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.schema.IndexId;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.TableId;
import io.anabranch.net.Done;
import io.anabranch.net.Lane;
import io.anabranch.net.Request;
import io.anabranch.net.Topology;
import io.anabranch.net.Transport;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.sql.StatementRequests.Statement;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * What gateways send to read several shards as of one instant. Every request may be repeated.
 *
 * <p>Each commit has a logical timestamp, its <em>stamp</em>, which is the same on all its shards
 * and no lower than that of any commit that it depends on. Reading at a stamp shows exactly the
 * commits at or below it. Only reads raise stamps, so the commits between two reads share one.
 */
public final class StampRequests {
  private StampRequests() {}

  /** Returns the error of a read at a stamp that a shard can no longer show. */
  public static SqlException tooOld(int shard) {
    return new SqlException(
        SqlState.SNAPSHOT_TOO_OLD,
        "snapshot too old",
        "Shard "
            + shard
            + " no longer has its rows as they were when the snapshot was taken. It keeps them"
            + " for a day at most, and not through a restart, a shortage of disk or a silence"
            + " of the gateway.",
        "Run the transaction again.");
  }

  /**
   * Which commits a query shows.
   *
   * @param stamp the highest stamp shown, or {@link #NEWEST} for the shard to choose it
   * @param oneShard whether the statement reads no other shard. It then sees every transaction that
   *     had prepared here by that stamp and commits, whatever stamp the commit gets.
   * @param beside the shards whose rows may be shown together with these
   */
  public record ReadAt(long stamp, boolean oneShard, List<Integer> beside) {
    public static final long NEWEST = -1;

    public ReadAt(long stamp, boolean oneShard) {
      this(stamp, oneShard, List.of());
    }
  }

  /**
   * Asks for the lowest stamp at which a read misses nothing that anyone has been shown.
   *
   * @param only the one read that will follow, or null if any of the database may be read
   * @param reads the tables that will be read. It fails if one has yet to arrive.
   */
  public record ReadStamp(
      DatabaseId database, long schemaVersion, @Nullable Statement only, Set<TableId> reads)
      implements Request<Stamp> {

    public ReadStamp(DatabaseId database, long schemaVersion, @Nullable Statement only) {
      this(database, schemaVersion, only, Set.of());
    }
  }

  /**
   * A shard's confirmed stamp, and the indexes that a read at it may find unfinished.
   *
   * @param mayLackTables once false, no later leader of the shard lacks a table of this database
   */
  public record Stamp(long value, Set<IndexId> unfinishedIndexes, boolean mayLackTables) {}

  /**
   * Makes every later commit on the shard come after the stamp, as a read at it would.
   *
   * @param writersAfter a log index, to ask who has written since. Null before version 6
   */
  public record Fence(
      DatabaseId database, long stamp, long schemaVersion, @Nullable Long writersAfter)
      implements Request<Fenced> {}

  /**
   * Gives the schema at the stamp, unless it is the one that was expected.
   *
   * @param pausedAt the cut at which the database was then paused, or 0
   */
  public record Fenced(@Nullable Schema otherSchema, long pausedAt, @Nullable Writers writers) {}

  /** Asks the confirmed leader who may have committed above the stamp. */
  public record ReadLaterWriters(long stamp) implements Request<Writers> {}

  /**
   * Gateways, by their {@linkplain TransactionId.Slot client numbers}.
   *
   * @param complete false if the replica does not remember so far back
   * @param logIndex how far the replica has applied its log
   */
  public record Writers(List<Long> clients, boolean complete, long logIndex) {}

  /** One life of a gateway, and a shard that it has reached. */
  public record Writer(long client, int shard) {}

  /**
   * Makes a gateway's later commits get at least this stamp. A shard passes it on.
   *
   * @param others asks whether these had heard of the stamp before the gateway acknowledged any
   *     commit at it or above
   */
  public record StampRose(long client, long stamp, List<Writer> others) implements Request<Heard> {
    public static final Duration PATIENCE = Duration.ofSeconds(2);

    /** Sends it to the nodes that can be that gateway, and gives the best answer, if any comes. */
    public CompletableFuture<Optional<Heard>> deliver(Transport transport) {
      return Futures.successes(
              TransactionId.ableToDraw(client, transport.knownNodes()).stream()
                  .map(node -> transport.call(node, Topology.NODE_GROUP, this, PATIENCE))
                  .toList())
          .thenApply(answers -> answers.stream().max(Comparator.comparing(Heard::inTime)));
    }
  }

  /** Is true if that life of the gateway has heard, and had told the others in time. */
  public record Heard(boolean inTime) {}

  /** Vouches for stamps that are still being read at, to each replica of a shard. */
  public record KeepStamps(List<Long> stamps) implements Request<Done> {
    @Override
    public Lane lane() {
      return Lane.CONTROL;
    }
  }
}
