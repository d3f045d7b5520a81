package io.anabranch.gateway.session;

import io.anabranch.base.MigrationTables;
import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.Table;
import io.anabranch.sql.syntax.Ddl;
import io.anabranch.sql.syntax.Query;
import io.anabranch.sql.syntax.RelationName;
import io.anabranch.sql.syntax.Statement;
import io.anabranch.sql.syntax.Term;
import io.anabranch.sql.syntax.Write;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The renames of Django's content types that wait for their transaction's commit, as all edits do.
 * No shard has them yet, so a query of that table alone is rewritten to show them.
 */
public final class ModelRenames {
  private static final String ID = "id";
  private static final String MODEL = "model";

  private record Rename(RelationName table, Term id, Term model) {}

  private final Session session;
  private final Supplier<List<Ddl>> waiting;
  private boolean reading;

  ModelRenames(Session session, Supplier<List<Ddl>> waiting) {
    this.session = session;
    this.waiting = waiting;
  }

  /** Starts a statement, and hands it the query to run in its place if renames concern it. */
  public <T> T start(Statement statement, Function<@Nullable Query, T> start) {
    Query renamed = statement instanceof Query query ? showingRenames(query) : null;
    boolean outer = reading;
    reading = renamed != null;
    try {
      return start.apply(renamed);
    } finally {
      reading = outer;
    }
  }

  boolean allowsRead() {
    return reading;
  }

  private @Nullable Query showingRenames(Query query) {
    if (!(query.from() instanceof Query.FromTable(RelationName name, String alias))
        || !isContentTypes(name)
        || !query.with().isEmpty()
        || !query.unions().isEmpty()
        || query.hasSubquery()) {
      return null;
    }
    List<Ddl> statements = waiting.get();
    if (statements.isEmpty() || statements.stream().anyMatch(ModelRenames::isOtherEdit)) {
      return null;
    }
    return session.schema().tables().stream()
        .filter(name::standsFor)
        .findAny()
        .flatMap(table -> rowsAfter(statements, table))
        .map(rows -> query.withFrom(new Query.FromQuery(rows, false, alias, List.of())))
        .orElse(null);
  }

  /** Returns a query for the table's rows as its renames leave them, if it has any. */
  private static Optional<Query> rowsAfter(List<Ddl> statements, Table table) {
    List<Term> cases = new ArrayList<>();
    for (Ddl statement : statements.reversed()) {
      rename(statement)
          .filter(rename -> rename.table().standsFor(table))
          .ifPresent(rename -> {
            cases.add(new Term.Operator("=", List.of(new Term.Name(null, ID), rename.id())));
            cases.add(rename.model());
          });
    }
    if (cases.isEmpty()) {
      return Optional.empty();
    }
    cases.add(new Term.Name(null, MODEL));
    var model = new Term.Form(Term.Form.Kind.CASE, List.copyOf(cases));
    List<Query.Output> outputs =
        table.columns().stream()
            .map(Column::name)
            .map(name ->
                new Query.Output(name.equals(MODEL) ? model : new Term.Name(null, name), name))
            .toList();
    return Optional.of(
        Query.of(outputs, new Query.FromTable(RelationName.of(table), table.name())));
  }

  private static boolean isOtherEdit(Ddl statement) {
    List<RelationName> tables =
        switch (statement) {
          case Ddl.Update update when rename(update).isEmpty() ->
              List.of(update.write().table().name());
          case Ddl.AlterTable alter -> List.of(alter.name());
          case Ddl.DropTable drop -> drop.names();
          default -> List.of();
        };
    return tables.stream().anyMatch(ModelRenames::isContentTypes);
  }

  /** Recognizes an update that gives the content type of one id another model, and does no more. */
  private static Optional<Rename> rename(Ddl statement) {
    if (!(statement instanceof Ddl.Update edit)) {
      return Optional.empty();
    }
    Write.Update update = edit.write();
    return isContentTypes(update.table().name())
            && update.from() == null
            && comparedWith(ID, update.where()) instanceof Term.Numeral id
            && update.assignments().size() == 1
            && update.assignments().getFirst().column().equals(MODEL)
            && update.assignments().getFirst().value() instanceof Term.Text model
        ? Optional.of(new Rename(update.table().name(), id, model))
        : Optional.empty();
  }

  private static @Nullable Term comparedWith(String column, @Nullable Term condition) {
    return condition instanceof Term.Operator(String symbol, List<Term> operands)
            && symbol.equals("=")
            && operands.getFirst() instanceof Term.Name name
            && name.name().equals(column)
        ? operands.getLast()
        : null;
  }

  private static boolean isContentTypes(RelationName table) {
    return table.name().equals(MigrationTables.CONTENT_TYPES);
  }
}
