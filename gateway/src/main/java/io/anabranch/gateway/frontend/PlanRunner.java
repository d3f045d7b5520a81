package io.anabranch.gateway.frontend;

import com.google.common.collect.Lists;
import io.anabranch.base.AbsentTable;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.gateway.copy.CopyOut;
import io.anabranch.gateway.exec.Exchange;
import io.anabranch.gateway.exec.Outcome;
import io.anabranch.gateway.introspect.SystemTables;
import io.anabranch.gateway.plan.Planned;
import io.anabranch.gateway.session.IndexWait;
import io.anabranch.gateway.session.Migration;
import io.anabranch.gateway.session.Session;
import io.anabranch.gateway.session.Work;
import io.anabranch.net.tcp.Guest;
import io.anabranch.protocol.client.RejectedRowException;
import io.anabranch.protocol.client.StaleSchemaException;
import io.anabranch.protocol.sql.StatementRequests;
import io.anabranch.query.access.AccessPath;
import io.anabranch.query.bind.ResultColumn;
import io.anabranch.query.run.Execution;
import io.anabranch.query.run.RowOrder;
import io.anabranch.query.run.RowSource;
import io.anabranch.query.run.Sorter;
import io.anabranch.sql.syntax.Copy;
import io.anabranch.sql.syntax.SessionStatement;
import java.util.List;
import java.util.Objects;
import java.util.function.BiFunction;

/**
 * Starts a planned statement, and starts it again where the client need never know: on a newer
 * schema, at a newer instant, after a row has moved away from it, or when its scan or a transaction
 * of its own was lost.
 */
final class PlanRunner {
  static final int TRIES = 8;

  /** A row whose shard key keeps changing can slip past a statement many times in a row. */
  private static final int TRIES_FOR_MOVED_ROWS = 50;

  private final Session session;
  private final Work work;

  /** Whether the last attempt has shown its plan to a shard, which refuses one that is stale. */
  private boolean wasSent;

  PlanRunner(Session session) {
    this.session = session;
    this.work = session.work();
  }

  /**
   * Runs the statement up to its first row.
   *
   * @param alone whether it is the whole of its transaction, in which case a write is committed
   *     here
   */
  Portal.Started start(Portal portal, SharedStatement statement, boolean alone) {
    long startNanos = session.services().scheduler().nanos();
    if (!(statement.statement() instanceof SessionStatement.Show)) {
      session.isolation().statementStarts(alone);
    }
    session.advisoryLocks().statementStarts();
    return IndexWait.around(session, () -> tryToStart(portal, statement, alone, startNanos));
  }

  private Portal.Started tryToStart(
      Portal portal, SharedStatement statement, boolean alone, long startNanos) {
    int movedRows = 0;
    int otherFailures = 0;
    while (true) {
      Planned plan = portal.statement.keepingTypes(_ -> planFor(portal));
      int mark = work.mark();
      Runnable restoreSettings = work.settingsRestorer();
      try {
        Portal.Started started = attempt(portal, statement, plan, alone);
        if (plan.usesTables()) {
          work.noteTablesUsed(plan.schemaVersion());
        }
        if (alone && plan.writes()) {
          session.services().latency().recordSince(startNanos);
        }
        return started;
      } catch (StaleSchemaException e) {
        session.cancellation().check();
        if (hasSnapshot() && session.schema().version() == plan.schemaVersion()) {
          throw new SqlException(
              SqlState.SERIALIZATION_FAILURE,
              "could not serialize access due to a concurrent change of schema",
              "A table that the transaction writes has been altered since its snapshot.",
              "Run the transaction again.");
        }
      } catch (SqlException e) {
        boolean lost =
            (alone && !hasSnapshot())
                ? e.state() == SqlState.SERIALIZATION_FAILURE
                : plan.effect() == Planned.Effect.READS && StatementRequests.isSnapshotLost(e);
        boolean again =
            (StatementRequests.isRowMoved(e) || metLateChild(e, plan))
                ? ++movedRows < TRIES_FOR_MOVED_ROWS && !hasSnapshot()
                : ++otherFailures < TRIES && (lost || lostOwnInstant(e) || mayBeStale(e, plan));
        if (StatementRequests.isIndexUnfinished(e) || AbsentTable.caused(e)) {
          undo(mark, restoreSettings);
        }
        if (!again) {
          throw e;
        }
      }
      undo(mark, restoreSettings);
    }
  }

  private Planned planFor(Portal portal) {
    SharedStatement typed = portal.typedStatement(session);
    Planned plan = typed.plan(session);
    return plan.arrayParameters().isEmpty()
        ? plan
        : typed.planFor(portal.parameters.arrayLengths(plan), session);
  }

  /** Takes back a run's writes, and what its functions did to the session. */
  private void undo(int mark, Runnable restoreSettings) {
    work.undoTo(mark);
    restoreSettings.run();
    session.advisoryLocks().statementStartsAgain();
  }

  /** Returns whether the error is one of SQL's data exceptions. */
  static boolean isAboutValues(SqlException error) {
    return error.state().code().startsWith("22");
  }

  /** Among tables that reference each other, a child can come after a TRUNCATE's instant. */
  private static boolean metLateChild(SqlException error, Planned plan) {
    return error.state() == SqlState.FOREIGN_KEY_VIOLATION && plan.verb().equals(Planned.TRUNCATE);
  }

  private boolean lostOwnInstant(SqlException error) {
    return error.state() == SqlState.SNAPSHOT_TOO_OLD && !hasSnapshot();
  }

  private boolean hasSnapshot() {
    return session.isolation().transactionPoint() != null;
  }

  /** The gateway raises some errors by itself, before any shard can tell it of a newer schema. */
  private boolean mayBeStale(SqlException error, Planned plan) {
    boolean interrupted =
        error.state() == SqlState.QUERY_CANCELED || error.state() == SqlState.CANNOT_CONNECT_NOW;
    return (isAboutValues(error) || !(wasSent || interrupted))
        && plan.usesTables()
        && session.confirmation().isStale(plan.schemaVersion());
  }

  private Portal.Started attempt(
      Portal portal, SharedStatement statement, Planned plan, boolean alone) {
    wasSent = false;
    if (plan.readsCatalogs()) {
      Guest.stepAside();
    }
    List<ResultColumn> columns =
        plan.columns() == null ? null : portal.statement.expected(plan.columns());
    boolean reshaped = columns != null && !columns.equals(plan.columns());
    if (columns != null) {
      columns = reshaped ? Reshaper.withEnumsAsText(columns) : columns;
      portal.resultFormats.requireFor(columns.size(), "result columns");
    }
    if (statement.statement() instanceof Copy.QueryOut copy) {
      CopyOut.requireFits(copy.options(), Objects.requireNonNull(columns));
    }
    portal.statement.reshaper.requireSameAliases(plan);
    if (Migration.isOn(session) && !(statement.statement() instanceof SessionStatement.Explain)) {
      Migration.refuseMasked(
          Lists.transform(plan.tables().paths(), AccessPath::table),
          plan.tables().fetched(),
          session);
    }
    BiFunction<RowSource, Execution, RowSource> reshaping =
        reshaped
            ? portal.statement.reshaper.reshaping(plan, Objects.requireNonNull(columns), session)
            : (rows, _) -> rows;
    enter(plan, alone, reshaped);
    Execution execution = Exchange.begin(session, plan.slots(), portal.parameters.values(plan));
    boolean locks = plan.effect() == Planned.Effect.LOCKS;
    boolean cursor = portal.isCursor() && !alone && !plan.writes();
    boolean skips = cursor && plan.tables().skipsChangedRows();
    if (cursor) {
      Exchange.of(execution).noteCursor();
    }
    boolean startsAtFetch = cursor && !locks && plan.slots().haveEffects();
    if (startsAtFetch) {
      Exchange.of(execution).noteStartAtFetch();
    }
    try {
      if (cursor && plan.readsCatalogs()) {
        SystemTables.fixSchema(execution);
      }
      Outcome outcome = plan.command().run(execution);
      RowSource rows = reshaping.apply(outcome.rows(), execution);
      if (!plan.writes()) {
        rows =
            rows.map(row -> {
              execution.checkCancelled();
              return row;
            });
        // The transaction may yet change a locking cursor's first row.
        rows = skips || startsAtFetch ? rows : rows.prefetched();
        if (plan.usesTables()) {
          Exchange.of(execution).requireSchema(execution, plan.schemaVersion());
        }
      }
      // After a swap, no shard can show the transaction's writes in the schema of a later read.
      boolean late = LateRows.mayComeFrom(statement.statement(), plan);
      boolean readsOwnWritesLate =
          (cursor || Exchange.of(execution).isSchemaSure())
              && late
              && plan.tables().read().stream().anyMatch(work::hasWritten);
      // Whatever can fail must fail before the commit, and the commit before any row is sent. A
      // query locks all its rows before it sends one, since it may have to start again for any.
      if ((locks && !skips)
          || readsOwnWritesLate
          || (!plan.writes() && !skips && Exchange.of(execution).mayNeedNewInstant())
          || (plan.writes() && ((alone && reshaped) || outcome.count() == Outcome.ROWS_SENT))) {
        rows =
            Sorter.sort(
                execution,
                rows,
                ResultColumn.types(Objects.requireNonNull(columns)),
                RowOrder.NONE,
                Long.MAX_VALUE);
      }
      if (cursor && locks && !skips) {
        rows = whileUnwritten(rows, plan);
      }
      if (plan.writes() && !work.hasDdl()) {
        Exchange.of(execution).requireSchemaOfWrite(plan.schemaVersion());
      }
      if (plan.effect() == Planned.Effect.WRITES) {
        work.transaction().endWrite();
      }
      // An export that is cut short must not have deleted its rows, so its batch commits it.
      boolean exports = plan.returnsDeleted() && statement.statement() instanceof Copy;
      if (alone && plan.effect() != Planned.Effect.READS && !exports) {
        work.commitRows();
      }
      rows =
          late
              ? new LateRows(rows, Objects.requireNonNull(columns), execution)
              : rows.onClose(execution::close);
      return new Portal.Started(
          new Outcome(outcome.command(), outcome.count(), rows), columns, plan.positions());
    } catch (RuntimeException e) {
      wasSent = Exchange.of(execution).wasSent();
      execution.close();
      throw e instanceof RejectedRowException rejected ? rejected.error() : e;
    }
  }

  /** PostgreSQL would leave out the changed rows, and with them whatever was computed from them. */
  private RowSource whileUnwritten(RowSource rows, Planned plan) {
    int lockedAt = work.mark();
    int newTablesAt = work.newTables().mark();
    return rows.map(row -> {
      if (work.newTables().mark() != newTablesAt
          || plan.tables().locked().stream()
              .anyMatch(table -> work.hasWrittenSince(lockedAt, table))) {
        throw new SqlException(
            SqlState.FEATURE_NOT_SUPPORTED,
            "fetching from this locking cursor after a write to its table is not supported",
            "Only a plain SELECT ... FOR UPDATE of one table can skip the rows that have changed.",
            "Fetch all the cursor's rows before you change the table.");
      }
      return row;
    });
  }

  private void enter(Planned plan, boolean alone, boolean reshaped) {

    if (plan.effect() == Planned.Effect.READS) {
      return;
    }
    work.requireWritable(plan.verb());
    work.requireNotImported(session.schema(), plan.tables().written());
    if (plan.verb().equals(Planned.TRUNCATE)) {
      session.isolation().requireNoSnapshot(plan.verb(), alone);
    } else if (!hasSnapshot()) {
      // Even alone, a write at REPEATABLE READ must not follow the rows that others change.
      session.isolation().statementStarts(false);
      if (hasSnapshot() && session.schema().version() != plan.schemaVersion()) {
        throw new StaleSchemaException(session.schema());
      }
    }
    if (plan.writes()) {
      work.noteWrite();
    }
    if (!alone
        || reshaped
        || hasSnapshot()
        || plan.effect() != Planned.Effect.WRITES_AT_ONCE
        || session.advisoryLocks().anyHeld()) {
      work.transaction().startWrite(plan.effect() == Planned.Effect.WRITES);
    }
  }
}
