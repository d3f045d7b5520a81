package io.anabranch.gateway.frontend;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.gateway.copy.CopyIn;
import io.anabranch.gateway.copy.CopyOut;
import io.anabranch.gateway.exec.Outcome;
import io.anabranch.gateway.introspect.Oids;
import io.anabranch.gateway.plan.Planned;
import io.anabranch.gateway.session.Migration;
import io.anabranch.gateway.session.Session;
import io.anabranch.gateway.session.Work;
import io.anabranch.gateway.wire.MessageReader;
import io.anabranch.gateway.wire.MessageWriter;
import io.anabranch.model.schema.Table;
import io.anabranch.model.type.BinaryFormat;
import io.anabranch.model.type.TextFormat;
import io.anabranch.model.type.Type;
import io.anabranch.model.type.Zone;
import io.anabranch.net.tcp.Guest;
import io.anabranch.query.bind.ResultColumn;
import io.anabranch.query.run.RowSource;
import io.anabranch.sql.syntax.Copy;
import io.anabranch.sql.syntax.Ddl;
import io.anabranch.sql.syntax.Parsed;
import io.anabranch.sql.syntax.SessionStatement;
import io.anabranch.sql.syntax.Statement;
import io.anabranch.sql.syntax.Write;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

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
  private final NamedObjects objects;
  private final Batch batch;
  private final Cursors cursors;
  private final NamedStatements named;

  PortalRunner(
      Session session,
      NamedObjects objects,
      Batch batch,
      MessageReader input,
      MessageWriter output) {
    this.batch = batch;
    this.objects = objects;
    this.session = session;
    this.work = session.work();
    this.input = input;
    this.output = output;
    this.plans = new PlanRunner(session);
    this.cursors = new Cursors(session, objects, plans);
    this.named = new NamedStatements(session, objects);
    this.commands = new SessionCommands(session, objects, batch);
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
    if (description == Description.ALWAYS && !givesRows(portal.statement)) {
      output.empty('n');
    }
    requireUsable(portal.state() == Portal.State.ABORTED ? null : statement);
    try {
      session.observe(portal.text(), () -> run(portal, statement, maxRows, description, last));
    } catch (RuntimeException | StackOverflowError e) {
      portal.end(Portal.State.FAILED);
      throw e;
    }
  }

  /** Refuses, in a failed transaction, all but the statements that end it. */
  void requireUsable(@Nullable SharedStatement statement) {
    if (statement == null || !endsFailure(statement.statement())) {
      requireNotFailed();
    }
  }

  void requireNotFailed() {
    if (work.status() == Work.Status.FAILED) {
      throw new SqlException(
          SqlState.IN_FAILED_SQL_TRANSACTION,
          "current transaction is aborted, commands ignored until end of transaction block");
    }
  }

  /** Returns whether the statement gives rows, which no schema can change. */
  boolean givesRows(PreparedStatement statement) {
    return statement.shared != null
        && statement.keepingTypes(shared ->
            sendsRowsOfPlan(shared)
                ? shared.plan(session).columns() != null
                : columnsOfAnother(shared.statement()).isPresent());
  }

  /** Returns the columns to tell the client, of a statement that gives rows. */
  List<ResultColumn> columnsOf(PreparedStatement statement) {
    SharedStatement shared = Objects.requireNonNull(statement.shared);
    return columnsOfAnother(shared.statement())
        .orElseGet(() -> statement.describe(statement.keepingTypes(each -> each.plan(session))));
  }

  /** Returns the columns that a FETCH or an EXECUTE would now give. */
  private Optional<List<ResultColumn>> columnsOfAnother(Statement statement) {
    return cursors
        .fetchedBy(statement)
        .or(() -> named.executedBy(statement).filter(this::givesRows).map(this::columnsOf));
  }

  private static boolean sendsRowsOfPlan(SharedStatement statement) {
    return statement.isPlanned()
        && !(statement.statement() instanceof Copy)
        && !(statement.statement() instanceof SessionStatement.Declare);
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
          .int16(origin == null ? 0 : session.columnNumbers().show(origin, session.schema()));

      output
          .int32(column.type().oid())
          .int16(column.type().size())
          .int32(column.type().typmod())
          .int16(formats.isBinary(i) ? 1 : 0);
    }
    output.end();
  }

  private static boolean endsFailure(Statement statement) {
    return statement instanceof SessionStatement.Commit
        || statement instanceof SessionStatement.Rollback
        || statement instanceof SessionStatement.RollbackTo;
  }

  private void run(
      Portal portal,
      SharedStatement statement,
      int maxRows,
      Description description,
      boolean last) {
    long startNanos = session.services().scheduler().nanos();
    boolean isCall = portal.noteExecute();
    Portal.Started started;
    try {
      if (portal.state() != Portal.State.OPEN
          && (portal.state() != Portal.State.FINISHED || portal.columns() == null)) {
        throw Portal.cannotRun();
      }
      if (maxRows > 0) {
        portal.noteCursor();
      }
      started = portal.start(() -> start(portal, statement, last && work.isEmpty()));
    } catch (SqlException e) {
      describeBeforeError(portal, statement, description);
      throw e;
    }
    String tag = started.outcome().tag(0);
    long rows = Math.max(0, started.outcome().count());
    if (started.columns() != null) {
      // A client that never asks for the columns goes by those of its first rows.
      List<ResultColumn> kept = portal.describe();
      if (description != Description.NONE) {
        describe(kept, portal.resultFormats);
      }
      long sent =
          portal.state() == Portal.State.FINISHED
              ? 0
              : sendRows(
                  started.outcome().rows(), started.columns(), portal.resultFormats, maxRows);
      rows = sent;
      if (maxRows > 0 && sent == maxRows) {
        count(portal, isCall, rows, startNanos);
        output.empty('s');
        return;
      }
      // PostgreSQL counts the rows of this Execute alone, even those of a RETURNING.
      if (started.outcome().count() != Outcome.NO_COUNT) {
        tag = started.outcome().command() + " " + sent;
      }
    }
    portal.close();
    if (last && work.status() == Work.Status.IDLE) {
      work.commit();
    }
    count(portal, isCall, rows, startNanos);
    output.begin('C').string(tag).end();
  }

  private void count(Portal portal, boolean isCall, long rows, long startNanos) {
    long nanos = session.services().scheduler().nanos() - startNanos;
    SharedStatement own = Objects.requireNonNull(portal.statement.shared);
    SharedStatement executed =
        named.executedBy(own.statement()).map(prepared -> prepared.shared).orElse(null);
    if (executed == null) {
      own.count(portal.text(), session, isCall, rows, nanos);
    } else {
      executed.count(executed.parsed().text(), session, isCall, rows, nanos);
    }
  }

  /** Sends the description that waited for a first row, where PostgreSQL sends it beforehand. */
  private void describeBeforeError(
      Portal portal, SharedStatement statement, Description description) {
    Planned plan = statement.lastPlan();
    if (description != Description.NONE
        && plan != null
        // The statement may have failed to be planned again, on a newer schema.
        && (!plan.usesTables() || plan.schemaVersion() >= session.schema().version())
        && plan.columns() != null
        && sendsRowsOfPlan(statement)
        && (description == Description.ALWAYS || !plan.writes())) {
      describe(portal.statement.describe(plan), portal.resultFormats);
    }
  }

  private Portal.Started start(Portal portal, SharedStatement statement, boolean alone) {
    Guest.expect(statement.parsed().text().length());
    session.advisoryLocks().requireStillHeld();
    if (statement.statement() instanceof SessionStatement.Fetch fetch) {
      batch.noteStatement();
      return cursors.fetch(fetch);
    }
    if (statement.statement() instanceof SessionStatement.Execute execute) {
      Portal bound = named.bind(execute);
      Portal.Started started = start(bound, Objects.requireNonNull(bound.statement.shared), alone);
      if (started.columns() != null) {
        var _ = bound.statement.describe(started.columns(), started.positions());
      }
      return started;
    }
    if (statement.statement() instanceof SessionStatement command && !statement.isPlanned()) {
      return new Portal.Started(Outcome.done(commands.run(command, portal)));
    }
    batch.noteStatement();
    if (statement.statement().writes() || statement.statement() instanceof Copy.In) {
      objects.shieldPortalsFromWrite();
    }
    if (Migration.makesEditOf(statement.statement(), session)) {
      return UpdateEdits.run(portal, session, plans, alone);
    }
    for (int tries = 1; ; tries++) {
      Optional<Table> seeded = Migration.seedsOf(statement.statement(), session);
      if (seeded.isEmpty()) {
        break;
      }
      try {
        return seed(portal, statement, seeded.get(), alone);
      } catch (SqlException e) {
        // Another branch's merge can rebase this one at any time.
        if (!alone || e.state() != SqlState.SERIALIZATION_FAILURE || tries == PlanRunner.TRIES) {
          throw e;
        }
        work.rollback();
      }
    }
    return switch (statement.statement()) {
      case Copy.In copy -> copyIn(copy, alone);
      case Copy.TableOut copy -> copyOut(plans.start(portal, statement, alone), copy.options());
      case Copy.QueryOut copy -> copyOut(plans.start(portal, statement, alone), copy.options());

      case SessionStatement.Declare declare ->
          cursors.declare(
              declare, portal, work.status() != Work.Status.IDLE || batch.isStringOfStatements());
      case Ddl ddl -> ddl(ddl, statement.parsed(), alone);
      default -> plans.start(portal, statement, alone);
    };
  }

  /** Its plan never commits by itself, since the rows commit with their edit. */
  private Portal.Started seed(
      Portal portal, SharedStatement statement, Table table, boolean alone) {
    Portal.Started started =
        work.seeds()
            .insert(
                (Write.Insert) statement.statement(),
                table,
                () -> plans.start(portal, statement, false));
    if (alone) {
      try {
        work.commit();
      } catch (RuntimeException e) {
        started.outcome().rows().close();
        throw e;
      }
    }
    return started;
  }

  private Portal.Started ddl(Ddl ddl, Parsed parsed, boolean alone) {
    Guest.stepAside();
    if ((ddl instanceof Ddl.CreateIndex create && create.concurrently())
        || (ddl instanceof Ddl.DropIndex drop && drop.concurrently())) {
      work.requireNoBlock(ddl.tag() + " CONCURRENTLY");
    }
    work.addDdl(parsed, alone);
    session.isolation().statementStarts(alone);
    return new Portal.Started(Outcome.done(ddl.tag()));
  }

  private Portal.Started copyIn(Copy.In copy, boolean alone) {
    Guest.stepAside();
    work.requireWritable("COPY FROM");
    session.isolation().statementStarts(false);

    work.noteWrite();
    return copied(new CopyIn(session, copy, alone).run(input, output));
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
    return new Portal.Started(new Outcome("COPY", rows, RowSource.EMPTY));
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
                    ? BinaryFormat.format(columns.get(i).type(), value)
                    : TextFormat.format(type, value, zone).getBytes(StandardCharsets.UTF_8));
      }
      output.end();
    }
    return sent;
  }
}
