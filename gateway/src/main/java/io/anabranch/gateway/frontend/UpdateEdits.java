package io.anabranch.gateway.frontend;

import io.anabranch.base.MigrationTables;
import io.anabranch.base.SqlNotice;
import io.anabranch.gateway.exec.Outcome;
import io.anabranch.gateway.plan.Planned;
import io.anabranch.gateway.session.ModelRenames;
import io.anabranch.gateway.session.Session;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.type.Type;
import io.anabranch.query.run.RowSource;
import io.anabranch.sql.parse.Names;
import io.anabranch.sql.parse.Parser;
import io.anabranch.sql.parse.StatementText;
import io.anabranch.sql.print.SqlPrinter;
import io.anabranch.sql.syntax.Ddl;
import io.anabranch.sql.syntax.Parsed;
import io.anabranch.sql.syntax.Query;
import io.anabranch.sql.syntax.Write;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Runs a migration's UPDATE as DDL. The catalog takes only text, so its parameters are written in.
 */
final class UpdateEdits {
  private UpdateEdits() {}

  static Portal.Started run(Portal portal, Session session, PlanRunner plans, boolean alone) {
    SharedStatement statement = portal.typedStatement(session);
    Planned plan = statement.plan(session);
    List<Object> values = portal.parameters.values(plan);
    String text =
        StatementText.withParameters(
            statement.parsed().text(),
            index -> literal(plan.parameterTypes().get(index).unlimited(), values.get(index)));
    Parsed parsed = Parser.parse(text).getFirst();
    // Django's RenameModel fails unless it hears that its content type was found.
    var update = (Write.Update) parsed.statement();
    Query.FromTable table = update.table();
    boolean counted = table.name().name().equals(MigrationTables.CONTENT_TYPES);
    int found =
        counted
            ? matches(table, StatementText.atWhere(text).condition(), session, plans, alone)
            : 0;
    Ddl edit = Ddl.of(parsed).orElseThrow();
    // It goes on without the rename if it hears at once that a stale content type has the name.
    ModelRenames.clashOf(edit, session.schema())
        .filter(clash -> matches(table, clash.condition(), session, plans, alone) > 0)
        .ifPresent(clash -> {
          throw clash.violation().error(null);
        });
    session.work().addDdl(new Parsed(edit, text, 0, parsed.tokens()), alone);
    session.isolation().statementStarts(alone);
    if (!counted) {
      session.notice(
          SqlNotice.plain("this UPDATE is an edit of the branch, so its rows are not counted"));
    }
    return new Portal.Started(new Outcome("UPDATE", found, RowSource.EMPTY));
  }

  private static int matches(
      Query.FromTable table, String condition, Session session, PlanRunner plans, boolean alone) {
    String sql =
        "SELECT 1 FROM %s AS %s WHERE %s"
            .formatted(table.name(), Names.quote(table.alias()), condition);
    var query = new SharedStatement(Parser.parse(sql).getFirst(), List.of());
    try (Portal portal = StatementCache.textPortal(query, List.of(), session);
        RowSource rows = plans.start(portal, query, alone).outcome().rows()) {
      int count = 0;
      while (rows.next() != null) {
        count++;
      }
      return count;
    }
  }

  private static String literal(Type type, @Nullable Object value) {
    if (value instanceof List<?> elements) {
      return elements.isEmpty()
          ? "'{}'"
          : elements.stream()
              .map(each -> literal(type, each))
              .collect(Collectors.joining(", ", "ARRAY[", "]"));
    }
    return SqlPrinter.operand(Exprs.constant(type, value));
  }
}
