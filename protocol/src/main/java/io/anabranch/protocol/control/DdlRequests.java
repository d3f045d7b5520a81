package io.anabranch.protocol.control;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlNotice;
import io.anabranch.base.SqlState;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.schema.TablePlacement;
import io.anabranch.net.Done;
import io.anabranch.net.Request;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.ShardRequests;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What gateways send to any catalog node to change a schema. A node that does not lead throws
 * NotLeader, as does one that loses the lead: send the same request to the next.
 */
public final class DdlRequests {
  private DdlRequests() {}

  public static SqlException mayNotLoad() {
    return new SqlException(
        SqlState.INSUFFICIENT_PRIVILEGE, "only an administrator may set anabranch.loading");
  }

  /** One DDL statement, and the settings that its session had when it ran. */
  public record Statement(
      String text,
      String timeZone,
      boolean isoIntervals,
      TablePlacement placement,
      boolean migration,
      boolean loading) {}

  /**
   * Runs statements as one atomic change, and reports when it ends or after the wait. Repeat it,
   * with the same id, until it has ended. A failure is thrown as the statement's SqlException. Only
   * production's gateways may name production.
   *
   * @param id unique across gateways and their restarts
   * @param user the session's user, for the audit log
   * @param rides whether the transaction has rows or locks that must commit with the change. The
   *     change then waits, once it is built, for {@link RiderPrepared}.
   */
  public record RunDdl(
      String id,
      DatabaseId database,
      String user,
      List<Statement> statements,
      boolean rides,
      int waitMillis,
      SeedRowRequests.@Nullable Seeds seeds)
      implements Request<DdlProgress> {}

  /** Says that every shard has prepared the transaction's rows, so the change may swap. */
  public record RiderPrepared(String id, DatabaseId database) implements Request<Done> {}

  /** A switch that is built, and waits for its transaction's rows. */
  public record Boarding(long switchId, SchemaChange change) {}

  /**
   * Pauses a live branch until {@link CancelDdl} comes, or for a few seconds. Repeat it, with the
   * same id, to learn whether it has ended. A failure is thrown.
   */
  public record PauseBriefly(String id, DatabaseId database, String user)
      implements Request<Boolean> {}

  /** Asks where the next lease of production's counter would start, for the dump of a branch. */
  public record ReadProductionCounter(long counterId) implements Request<ShardRequests.Leased> {}

  /**
   * Asks the change to stop. RunDdl then fails with 57014, unless the change was already decided.
   */
  public record CancelDdl(String id, DatabaseId database) implements Request<Done> {}

  /**
   * How far a change is. Once it is finished, every shard has the schema version.
   *
   * @param notices such as "relation already exists, skipping"
   */
  public record DdlProgress(
      boolean finished,
      long rowsCopied,
      long rowsTotal,
      long schemaVersion,
      List<SqlNotice> notices,
      @Nullable Boarding boarding) {}
}
