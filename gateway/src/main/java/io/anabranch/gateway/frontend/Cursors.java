package io.anabranch.gateway.frontend;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.gateway.exec.Exchange;
import io.anabranch.gateway.exec.Outcome;
import io.anabranch.gateway.session.Session;
import io.anabranch.query.bind.ResultColumn;
import io.anabranch.query.run.Execution;
import io.anabranch.query.run.Paging;
import io.anabranch.query.run.ParameterSlots;
import io.anabranch.query.run.RowOrder;
import io.anabranch.query.run.RowSource;
import io.anabranch.query.run.Sorter;
import io.anabranch.sql.syntax.SessionStatement;
import io.anabranch.sql.syntax.Statement;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;

/** Carries out DECLARE, FETCH and MOVE. A cursor is a named portal. */
record Cursors(Session session, NamedObjects objects, PlanRunner plans) {
  Portal.Started declare(SessionStatement.Declare declare, Portal declaring, boolean inBlock) {
    if (!inBlock && !declare.hold()) {
      throw new SqlException(
          SqlState.NO_ACTIVE_SQL_TRANSACTION,
          "DECLARE CURSOR can only be used in transaction blocks");
    }
    PreparedStatement given = declaring.statement;
    SharedStatement query = Objects.requireNonNull(given.shared).part(declare.query());
    var cursor =
        new Portal(
            new PreparedStatement(
                query, given.declared, given.parameterTypes, given.zones.since(), null),
            declaring.parameters,
            Formats.TEXT);
    cursor.noteCursor();
    objects.add(declare.name(), cursor, session.work().savepointCount());
    if (declare.hold()) {
      cursor.start(() -> held(plans.start(cursor, query, false)));
      cursor.hold();
    } else {
      cursor.workAhead(() -> cursor.start(() -> plans.start(cursor, query, false)));
    }
    return new Portal.Started(Outcome.done("DECLARE CURSOR"));
  }

  Portal.Started fetch(SessionStatement.Fetch fetch) {
    Portal cursor = objects.portal(fetch.name());
    if (cursor.state() != Portal.State.OPEN && cursor.state() != Portal.State.FINISHED) {
      throw Portal.cannotRun();
    }
    Portal.Started started =
        cursor.start(() -> {
          throw SqlException.unsupported("FETCH from a portal that has not begun");
        });
    RowSource remaining =
        () -> {
          try {
            return cursor.state() == Portal.State.OPEN ? started.outcome().rows().next() : null;
          } catch (RuntimeException e) {
            cursor.end(Portal.State.FAILED);
            throw e;
          }
        };
    RowSource rows = remaining.slice(0, fetch.count());
    if (!fetch.move()) {
      return new Portal.Started(
          new Outcome("FETCH", Outcome.ROWS_SENT, rows), started.columns(), started.positions());
    }
    var passed = new AtomicLong();
    rows.drain(_ -> passed.incrementAndGet());
    return new Portal.Started(new Outcome("MOVE", passed.get(), RowSource.EMPTY));
  }

  /** Returns the columns that a statement would now give, if it is a FETCH. */
  Optional<List<ResultColumn>> fetchedBy(Statement statement) {
    return statement instanceof SessionStatement.Fetch fetch && !fetch.move()
        ? objects.findPortal(fetch.name()).map(Portal::columns)
        : Optional.empty();
  }

  /**
   * Keeps all rows on the gateway, so that they need neither their transaction nor a shard's
   * snapshot.
   */
  private Portal.Started held(Portal.Started query) {
    Execution keeper = Exchange.begin(session, new ParameterSlots(0), List.of());
    try {
      RowSource rows =
          Sorter.sort(
              keeper,
              query.outcome().rows(),
              ResultColumn.types(Objects.requireNonNull(query.columns())),
              RowOrder.NONE,
              Paging.ALL);
      return new Portal.Started(
          new Outcome("SELECT", Outcome.ROWS_SENT, rows.onClose(keeper::close)),
          query.columns(),
          query.positions());
    } catch (RuntimeException e) {
      keeper.close();
      throw e;
    }
  }
}
