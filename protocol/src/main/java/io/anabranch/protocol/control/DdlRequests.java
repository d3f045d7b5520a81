package io.anabranch.protocol.control;

import io.anabranch.base.SqlNotice;
import io.anabranch.net.Done;
import io.anabranch.net.Request;
import io.anabranch.protocol.DatabaseId;
import java.util.List;

/**
 * What gateways send to any catalog node to change a schema. A node that does not lead throws
 * NotLeader, as does one that loses the lead: send the same request to the next.
 */
public final class DdlRequests {
  private DdlRequests() {}

  /** One DDL statement, and the time zone that its session had when it ran. */
  public record Statement(String text, String timeZone) {}

  /**
   * Runs statements as one atomic change, and reports when it ends or after the wait. Repeat it,
   * with the same id, until it has ended. A failure is thrown as the statement's SqlException. Only
   * production's gateways may name production.
   *
   * @param id unique across gateways and their restarts
   * @param user the session's user, for the audit log
   */
  public record RunDdl(
      String id, DatabaseId database, String user, List<Statement> statements, int waitMillis)
      implements Request<DdlProgress> {}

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
      List<SqlNotice> notices) {}
}
