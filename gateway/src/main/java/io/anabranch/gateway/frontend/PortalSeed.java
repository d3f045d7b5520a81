package io.anabranch.gateway.frontend;

import io.anabranch.base.SqlException;
import io.anabranch.gateway.exec.Execution;
import io.anabranch.gateway.plan.Planned;
import io.anabranch.gateway.plan.Planner;
import io.anabranch.gateway.session.Seed;
import io.anabranch.gateway.session.Session;
import io.anabranch.model.schema.Schema;
import io.anabranch.sql.syntax.Write;
import java.util.List;
import java.util.function.Consumer;

/** A portal's INSERT, kept until its table exists. */
record PortalSeed(Session session, Portal portal, SharedStatement statement, Write.Insert parsed)
    implements Seed {
  /**
   * Returns how many rows a statement would put in a table that the transaction creates, if that is
   * all that it does.
   */
  static java.util.OptionalInt rowCount(SharedStatement statement, Session session) {
    return statement.statement() instanceof Write.Insert insert
            && insert.rows() instanceof Write.Values values
            && insert.onConflict() == null
            && insert.returning().isEmpty()
            && session.work().creates(insert.table().name())
        ? java.util.OptionalInt.of(values.rows().size())
        : java.util.OptionalInt.empty();
  }

  @Override
  public long bytes() {
    return statement.parsed().text().length() + portal.parameters.bytes();
  }

  @Override
  public String table() {
    return parsed.table().name().name();
  }

  @Override
  public void forEachRow(Schema schema, Consumer<List<Object>> action) {
    Planned plan =
        Planner.planRowsOf(
            parsed, statement.declaredTypes(), schema, session.services().cluster().shardCount());
    if (!plan.arrayParameters().isEmpty()) {
      throw SqlException.unsupported("an array parameter in the first rows of a new table");
    }
    if (plan.usesTables()) {
      session.work().requireNoDdl();
    }
    try (Execution execution =
        new Execution(session, plan.slots(), portal.parameters.values(plan))) {
      plan.command().run(execution).rows().drain(action);
    }
  }
}
