package io.anabranch.gateway.frontend;

import io.anabranch.base.SqlException;
import io.anabranch.gateway.exec.Exchange;
import io.anabranch.gateway.plan.Planned;
import io.anabranch.gateway.session.Session;
import io.anabranch.query.bind.QueryBinder;
import io.anabranch.query.run.Execution;
import io.anabranch.query.run.RowSource;
import io.anabranch.sql.syntax.Query;

/** Does for a new portal what PostgreSQL does at Bind, so that each error comes when it would. */
final class PortalBinder {
  private final Session session;
  private final PlanRunner plans;

  PortalBinder(Session session) {
    this.session = session;
    this.plans = new PlanRunner(session);
  }

  /** Checks the parameters and the formats against the statement's plan. */
  void check(Portal portal, SharedStatement statement) {
    Planned plan = portal.plan(session);
    try {
      check(portal, statement, plan);
    } catch (SqlException e) {
      if (!plan.usesTables() || !session.confirmation().isStale(plan.schemaVersion())) {
        throw e;
      }
      check(portal, statement, portal.plan(session));
    }
  }

  /**
   * Starts a query of tables or catalogs, so that it gives the rows of this moment, whatever the
   * client writes before it asks for them.
   */
  void fixRows(Portal portal, SharedStatement statement) {
    if (!(statement.statement() instanceof Query) || statement.statement().writes()) {
      return;
    }
    Planned plan = portal.plan(session);
    if (!plan.usesTables() && !plan.readsCatalogs()) {
      return;
    }
    session.cancellation().start(session.settings().statementTimeout());
    session.advisoryLocks().requireStillHeld();
    portal.noteCursor();
    // It cannot count as alone: its locks and its snapshot must last until the batch ends.
    portal.workAhead(() -> portal.start(() -> plans.start(portal, statement, false)));
  }

  private void check(Portal portal, SharedStatement statement, Planned plan) {
    var values = portal.parameters.values(plan);
    // PostgreSQL computes constants as it plans, so SELECT 1 / 0 fails before it is executed.
    if (statement.statement() instanceof Query query
        && QueryBinder.isOneRowOfValues(query)
        && plan.slots().computeNothing()) {
      try (Execution execution = Exchange.begin(session, plan.slots(), values);
          RowSource rows = plan.command().run(execution).rows()) {
        rows.next();
      }
    }
    if (plan.columns() != null) {
      portal.resultFormats.requireFor(
          portal.statement.expected(plan.columns()).size(), "result columns");
    }
  }
}
