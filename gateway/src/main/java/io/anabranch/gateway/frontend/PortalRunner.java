package io.anabranch.gateway.frontend;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.gateway.copy.CopyIn;
import io.anabranch.gateway.copy.CopyOut;
import io.anabranch.gateway.exec.Outcome;
import io.anabranch.gateway.exec.ResultColumn;
import io.anabranch.gateway.exec.RowSource;
import io.anabranch.gateway.introspect.Oids;
import io.anabranch.gateway.session.Session;
import io.anabranch.gateway.session.Work;
import io.anabranch.gateway.wire.MessageReader;
import io.anabranch.gateway.wire.MessageWriter;
import io.anabranch.model.type.BinaryFormat;
import io.anabranch.model.type.TextFormat;
import io.anabranch.model.type.Type;
import io.anabranch.model.type.Zone;
import io.anabranch.sql.syntax.Copy;
import io.anabranch.sql.syntax.Ddl;
import io.anabranch.sql.syntax.Parsed;
import io.anabranch.sql.syntax.SessionStatement;
import io.anabranch.sql.syntax.Statement;
import io.anabranch.sql.syntax.Write;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;

/** Executes portals, for both the simple and the extended protocol, and sends what they give. */
final class PortalRunner {
  /** Whether a result is described before its rows. */
  enum Description {
    NONE,
    IF_ROWS,
    ALWAYS
  }

  private final Session session;
  private final Work work;
  private final MessageReader input;
  private final MessageWriter output;
  private final PlanRunner plans;
  private final SessionCommands commands;

  PortalRunner(Session session, NamedObjects objects, MessageReader input, MessageWriter output) {
    this.session = session;
    this.work = session.work();
    this.input = input;
    this.output = output;
    this.plans = new PlanRunner(session);
    this.commands = new SessionCommands(session, objects);
  }

  /**
   * Runs a portal, or carries on with it.
   *
   * @param maxRows how many rows to send before it is suspended; 0 for all
   * @param last whether the client's batch ends here, so that work outside a block is committed
   *     before success is reported
   */
  void execute(Portal portal, int maxRows, Description description, boolean last) {
    SharedStatement statement = portal.statement.shared;
    if (statement == null) {
      if (description == Description.ALWAYS) {
        output.empty('n');
      }
      output.empty('I');
      return;
    }
    requireUsable(statement.statement());
    if (portal.finished && (portal.started == null || portal.started.columns() == null)) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, "portal cannot be run again");
    }
    if (description == Description.ALWAYS && !givesRows(statement)) {
      output.empty('n');
    }
    Portal.Started started =
        portal.started != null ? portal.started : start(portal, statement, last && work.isEmpty());
    portal.started = started;
    long sent = 0;
    if (started.columns() != null) {
      if (description != Description.NONE) {
        describe(portal.statement.describe(started.columns()), portal.resultFormats);
      }
      sent =
          portal.finished
              ? 0
              : sendRows(
                  started.outcome().rows(), started.columns(), portal.resultFormats, maxRows);
      if (maxRows > 0 && sent == maxRows) {
        output.empty('s');
        return;
      }
    }
    portal.close();
    if (last && work.status() == Work.Status.IDLE) {
      work.commit();
    }
    output.begin('C').string(started.outcome().tag(sent)).end();
  }

  /** Refuses, in a failed transaction, all but the statements that end it. */
  void requireUsable(Statement statement) {
    if (work.status() == Work.Status.FAILED
        && !(statement instanceof SessionStatement.Commit
            || statement instanceof SessionStatement.Rollback
            || statement instanceof SessionStatement.RollbackTo)) {
      throw new SqlException(
          SqlState.IN_FAILED_SQL_TRANSACTION,
          "current transaction is aborted, commands ignored until end of transaction block");
    }
  }

  /** Returns whether the statement has a plan that can be made now. */
  boolean canPlan(SharedStatement statement) {
    return statement.isPlanned() && PortalSeed.rowCount(statement, session).isEmpty();
  }

  /** Returns whether the statement gives rows, which no schema can change. */
  boolean givesRows(SharedStatement statement) {
    return canPlan(statement)
        && !(statement.statement() instanceof Copy)
        && statement.plan(session).columns() != null;
  }

  void describe(List<ResultColumn> columns, Formats formats) {
    formats.requireFor(columns.size(), "result columns");
    output.begin('T').int16(columns.size());
    for (int i = 0; i < columns.size(); i++) {
      ResultColumn column = columns.get(i);
      ResultColumn.Origin origin = column.origin();
      output
          .string(column.name())
          .int32(origin == null ? 0 : (int) Oids.of(origin.table()))
          .int16(origin == null ? 0 : origin.number());
      output
          .int32(column.type().oid())
          .int16(column.type().size())
          .int32(column.type().typmod())
          .int16(formats.isBinary(i) ? 1 : 0);
    }
    output.end();
  }

  private Portal.Started start(Portal portal, SharedStatement statement, boolean alone) {
    session.advisoryLocks().requireStillHeld();
    // No shard sees an EXPLAIN, so none could say that its plan is stale.
    if (statement.statement() instanceof SessionStatement.Explain) {
      session.database().refreshSchema();
    }
    return switch (statement.statement()) {
      case Copy.In copy -> copyIn(copy);
      case Copy.TableOut copy -> copyOut(plans.start(portal, statement, alone), copy.options());
      case Copy.QueryOut copy -> copyOut(plans.start(portal, statement, alone), copy.options());
      case Write.Insert insert when !canPlan(statement) ->
          seed(new PortalSeed(session, portal, statement, insert));
      case Ddl ddl -> ddl(ddl, statement.parsed(), alone);
      case SessionStatement command when !statement.isPlanned() ->
          new Portal.Started(Outcome.done(commands.run(command)), null);
      default -> plans.start(portal, statement, alone);
    };
  }

  private Portal.Started ddl(Ddl ddl, Parsed parsed, boolean alone) {
    if ((ddl instanceof Ddl.CreateIndex create && create.concurrently())
        || (ddl instanceof Ddl.DropIndex drop && drop.concurrently())) {
      work.requireNoBlock(ddl.tag() + " CONCURRENTLY");
    }
    work.addDdl(parsed, alone);
    return new Portal.Started(Outcome.done(ddl.tag()), null);
  }

  private Portal.Started seed(PortalSeed seed) {
    work.addSeed(seed);
    return new Portal.Started(
        new Outcome(
            "INSERT 0",
            PortalSeed.rowCount(seed.statement(), session).orElseThrow(),
            RowSource.EMPTY),
        null);
  }

  private Portal.Started copyIn(Copy.In copy) {
    work.requireWritable("COPY FROM");
    work.requireNoDdl();
    work.noteWrite();
    return copied(new CopyIn(session, copy).run(input, output));
  }

  private Portal.Started copyOut(Portal.Started query, Copy.Options options) {
    try (RowSource rows = query.outcome().rows()) {
      return copied(
          new CopyOut(
                  options,
                  Objects.requireNonNull(query.columns()),
                  session.settings().zone(),
                  output)
              .run(rows));
    }
  }

  private static Portal.Started copied(long rows) {
    return new Portal.Started(new Outcome("COPY", rows, RowSource.EMPTY), null);
  }

  private long sendRows(RowSource rows, List<ResultColumn> columns, Formats formats, int maxRows) {
    Zone zone = session.settings().zone();
    long sent = 0;
    for (; maxRows <= 0 || sent < maxRows; sent++) {
      List<Object> row = rows.next();
      if (row == null) {
        break;
      }
      output.begin('D').int16(columns.size());
      for (int i = 0; i < columns.size(); i++) {
        Object value = row.get(i);
        Type type = columns.get(i).type();
        output.value(
            value == null
                ? null
                : formats.isBinary(i)
                    ? BinaryFormat.format(type, value)
                    : TextFormat.format(type, value, zone).getBytes(StandardCharsets.UTF_8));
      }
      output.end();
    }
    return sent;
  }
}
