package io.anabranch.backup;

import io.anabranch.backup.archive.BackupId;
import io.anabranch.backup.archive.Generation;
import io.anabranch.backup.archive.LogEnd;
import io.anabranch.backup.archive.LogFile;
import io.anabranch.base.WireTag;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.TableId;
import io.anabranch.net.Done;
import io.anabranch.net.Lane;
import io.anabranch.net.Request;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Every request may be repeated, and holds all that its work needs. */
public final class BackupRequests {
  private BackupRequests() {}

  /**
   * Work for one replica. It is sent again and again until it is done, and given up if it is not.
   */
  public interface Order extends Request<Report> {
    @Override
    default Lane lane() {
      return Lane.BULK;
    }
  }

  /**
   * Saves the change log from where it was left, through each of some later ends in turn.
   *
   * @param stray a file that is there already, and whose end the log must pass through too; null
   *     once the indexes have turns
   */
  public record SendLog(
      BackupId backup, long run, LogEnd after, List<LogEnd> ends, @Nullable LogFile stray)
      implements Order {
    public long through() {
      return ends.getLast().position();
    }
  }

  /**
   * Saves a copy of the tables.
   *
   * @param previous the base whose pieces need not be sent again, if there is one
   */
  public record SendBase(
      BackupId backup, long generation, long leastPosition, Generation.@Nullable Base previous)
      implements Order {}

  /**
   * Makes the tables of a moment from a base and the log, and keeps them aside.
   *
   * @param end where the moment's index says that the log leads; null before version 7
   */
  public record Rebuild(
      long restoreId,
      BackupId backup,
      long run,
      Generation.Base base,
      long stamp,
      long through,
      @Nullable LogEnd end)
      implements Order {}

  /** How an order stands. */
  public sealed interface Report {}

  /** It goes on. */
  @WireTag(0xbac010)
  public record Working() implements Report {}

  /** It has not got on for long, and may still. */
  @WireTag(0xbac015)
  public record Stalled() implements Report {}

  /** The log is saved. */
  @WireTag(0xbac011)
  public record LogSent(LogEnd end) implements Report {}

  /** The shard's log no longer goes on from where the backup's ends. */
  @WireTag(0xbac012)
  public record Gap(String reason) implements Report {
    public static final Gap LOST_WRITES = new Gap("has lost writes that the backup holds");
    public static final Gap TRIMMED =
        new Gap("trimmed its change log before the backup had saved it");
  }

  /** The base is saved. */
  @WireTag(0xbac013)
  public record BaseSent(Generation.Base base) implements Report {}

  /** The tables are on the replica's disk. Replicas agree on the number of their entries. */
  @WireTag(0xbac014)
  public record Rebuilt(Schema schema, long entries, @Nullable Map<TableId, Long> keyMarks)
      implements Report {}

  /**
   * Has an empty shard take the tables that its replicas have rebuilt, at a position of its log.
   */
  public record TakeTables(
      long restoreId, Schema schema, long position, @Nullable Map<TableId, Long> keyMarks)
      implements Request<Done> {}
}
